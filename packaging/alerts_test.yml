# promtool test rules packaging/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: an emergency that no one hears is critical at once
    interval: 15s
    input_series:
      - series: quayvox_problem{instance="a",kind="emergency_unheard",severity="critical",subject="North"}
        values: 1x8
    alert_rule_test:
      - eval_time: 15s
        alertname: QuayvoxEmergency
        exp_alerts:
          - exp_labels: { severity: critical, kind: emergency_unheard, subject: North }
            exp_annotations: { summary: "No one is handling an emergency at North (emergency_unheard). Run `quayvox ctl alert list`." }
      - { eval_time: 2m, alertname: QuayvoxProblem, exp_alerts: [] }

  - name: blocked headsets and trunks are critical, once for all control nodes
    interval: 15s
    input_series:
      - series: quayvox_problem{instance="a",kind="headsets_unreachable",severity="critical",subject="North"}
        values: 1x8 stale
      - series: quayvox_problem{instance="b",kind="headsets_unreachable",severity="critical",subject="North"}
        values: 1x8 stale
      - series: quayvox_problem{instance="a",kind="sites_disconnected",severity="critical",subject="South"}
        values: 1x8 stale
      # A relay's restart.
      - series: quayvox_problem{instance="a",kind="trunk_down",severity="critical",subject="north-1"}
        values: _ _ _ 1 1 stale
    alert_rule_test:
      - eval_time: 1m
        alertname: QuayvoxSpeechInterrupted
        exp_alerts:
          - exp_labels: { severity: critical, kind: headsets_unreachable, subject: North }
            exp_annotations: { summary: "Speech does not pass at North (headsets_unreachable). Run `quayvox ctl status`." }
          - exp_labels: { severity: critical, kind: sites_disconnected, subject: South }
            exp_annotations: { summary: "Speech does not pass at South (sites_disconnected). Run `quayvox ctl status`." }
      - { eval_time: 2m, alertname: QuayvoxProblem, exp_alerts: [] }
      - { eval_time: 3m, alertname: QuayvoxSpeechInterrupted, exp_alerts: [] }

  - name: a recorder's full disk is critical at once
    interval: 15s
    input_series:
      - series: quayvox_problem{instance="a",kind="recorder_disk_full",severity="critical",subject="rec-1"}
        values: 1x8
    alert_rule_test:
      - eval_time: 15s
        alertname: QuayvoxRecorderDisk
        exp_alerts:
          - exp_labels: { severity: critical, kind: recorder_disk_full, subject: rec-1 }
            exp_annotations: { summary: "rec-1 lacks space (recorder_disk_full). Free some, or lower recorder.retention_days." }
      - { eval_time: 2m, alertname: QuayvoxProblem, exp_alerts: [] }

  - name: a recorder that cannot write is critical at once
    interval: 15s
    input_series:
      - series: quayvox_recorder_disk_failing{instance="rec-1"}
        values: 1x8
    alert_rule_test:
      - eval_time: 15s
        alertname: QuayvoxDiskFailing
        exp_alerts:
          - exp_labels: { severity: critical, instance: rec-1 }
            exp_annotations: { summary: "rec-1 cannot write to its data_dir. Free space or replace the disk." }

  - name: a full line alerts once, with its own rule
    interval: 15s
    input_series:
      - series: quayvox_problem{instance="a",kind="line_full",severity="critical",subject="North"}
        values: 1x8
    alert_rule_test:
      - eval_time: 1m
        alertname: QuayvoxLineImpaired
        exp_alerts:
          - exp_labels: { severity: critical, kind: line_full, subject: North }
            exp_annotations: { summary: "A line from North is impaired (line_full). Run `quayvox ctl status`." }
      - { eval_time: 2m, alertname: QuayvoxProblem, exp_alerts: [] }

  - name: unreachable relays alert although Prometheus reaches them
    interval: 15s
    input_series:
      - series: up{job="quayvox",instance="north-1"}
        values: 1x30
      - series: quayvox_problem{instance="a",kind="site_unreachable",severity="critical",subject="South"}
        values: 1x30
      - series: quayvox_problem{instance="a",kind="node_unreachable",severity="warning",subject="north-1"}
        values: 1x30
      - series: quayvox_problem{instance="a",kind="no_redundancy",severity="warning",subject="North"}
        values: 1x30
    alert_rule_test:
      - eval_time: 1m
        alertname: QuayvoxSpeechInterrupted
        exp_alerts:
          - exp_labels: { severity: critical, kind: site_unreachable, subject: South }
            exp_annotations: { summary: "Speech does not pass at South (site_unreachable). Run `quayvox ctl status`." }
      - eval_time: 1m
        alertname: QuayvoxNodeUnreachable
        exp_alerts:
          - exp_labels: { severity: warning, subject: north-1 }
            exp_annotations: { summary: A control node does not reach north-1. Check its process and its network. }
      - { eval_time: 1m, alertname: QuayvoxSiteWithoutRedundancy, exp_alerts: [] }
      - eval_time: 2m
        alertname: QuayvoxSiteWithoutRedundancy
        exp_alerts:
          - exp_labels: { severity: warning, subject: North }
            exp_annotations: { summary: "North has no standby relay. Start, undrain or add one." }

  - name: failing and damaged disks are critical
    interval: 15s
    input_series:
      - series: quayvox_relay_disk_failing{instance="north-1"}
        values: 1x8
      - series: quayvox_control_disk_failing{instance="a"}
        values: 0x8
      - series: quayvox_problem{instance="a",kind="disk_damaged",severity="critical",subject="control-2"}
        values: 1x8
    alert_rule_test:
      - eval_time: 15s
        alertname: QuayvoxDiskFailing
        exp_alerts:
          - exp_labels: { severity: critical, instance: north-1 }
            exp_annotations: { summary: north-1 cannot write to its data_dir. Free space or replace the disk. }
      - eval_time: 1m
        alertname: QuayvoxProblem
        exp_alerts:
          - exp_labels: { severity: critical, kind: disk_damaged, subject: control-2 }
            exp_annotations: { summary: "control-2 has the problem disk_damaged. Run `quayvox ctl status`." }

  - name: certificates alert before they expire
    interval: 1m
    input_series:
      - series: quayvox_problem{instance="a",kind="certificate_expiring",severity="warning",subject="headsets"}
        values: 1x70
      # 100 and 200 days ahead.
      - series: quayvox_certificate_expiry_timestamp_seconds{instance="a"}
        values: 8640000x70
      - series: quayvox_certificate_expiry_timestamp_seconds{instance="b"}
        values: 17280000x70
    alert_rule_test:
      - eval_time: 2m
        alertname: QuayvoxProblem
        exp_alerts:
          - exp_labels: { severity: warning, kind: certificate_expiring, subject: headsets }
            exp_annotations: { summary: "headsets has the problem certificate_expiring. Run `quayvox ctl status`." }
      - eval_time: 65m
        alertname: QuayvoxCertificateNotRenewed
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "a cannot renew its certificate. Check that it reaches the API." }
