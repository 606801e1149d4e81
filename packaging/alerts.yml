# Example Prometheus alert rules. Scrape each node's monitoring_listen address in a job named "quayvox".
groups:
  - name: quayvox
    rules:
      - alert: QuayvoxEmergency
        expr: max by (kind, subject) (quayvox_problem{kind=~"emergency_.*"})
        for: 0m
        labels: { severity: critical }
        annotations:
          summary: "No one is handling an emergency at {{ $labels.subject }} ({{ $labels.kind }}). Run `quayvox ctl alert list`."
      - alert: QuayvoxSpeechInterrupted
        expr: max by (kind, subject) (quayvox_problem{kind=~"site_unreachable|headsets_unreachable|sites_disconnected|trunk_down"})
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Speech does not pass at {{ $labels.subject }} ({{ $labels.kind }}). Run `quayvox ctl status`."
      - alert: QuayvoxLineImpaired
        expr: max by (kind, subject, severity) (quayvox_problem{kind=~"line_.*"})
        for: 30s
        annotations:
          summary: "A line from {{ $labels.subject }} is impaired ({{ $labels.kind }}). Run `quayvox ctl status`."
      - alert: QuayvoxSiteWithoutRedundancy
        expr: max by (subject) (quayvox_problem{kind="no_redundancy"})
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.subject }} has no standby relay. Start, undrain or add one."
      - alert: QuayvoxNodeUnreachable
        expr: max by (subject) (quayvox_problem{kind="node_unreachable"})
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A control node does not reach {{ $labels.subject }}. Check its process and its network."
      - alert: QuayvoxRecorderDisk
        expr: max by (kind, subject, severity) (quayvox_problem{kind=~"recorder_disk_.*"})
        for: 0m
        annotations:
          summary: "{{ $labels.subject }} lacks space ({{ $labels.kind }}). Free some, or lower recorder.retention_days."
      # Each kind that has no rule of its own, with the metric's severity.
      - alert: QuayvoxProblem
        expr: |
          max by (kind, subject, severity) (quayvox_problem{
            kind!~"site_unreachable|headsets_unreachable|sites_disconnected|trunk_down|no_redundancy",
            kind!~"emergency_.*|line_.*|node_unreachable|recorder_disk_.*"})
        for: 1m
        annotations:
          summary: "{{ $labels.subject }} has the problem {{ $labels.kind }}. Run `quayvox ctl status`."
      - alert: QuayvoxNodeDown
        expr: up{job="quayvox"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start it before another node fails."
      - alert: QuayvoxNoControlLeader
        expr: absent(quayvox_control_leader == 1)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Changes are refused; voice continues. Run `quayvox ctl status`."
      - alert: QuayvoxNodeRecovering
        expr: quayvox_control_recovering == 1 or quayvox_relay_current == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not caught up. Its /readyz says what it waits for."
      - alert: QuayvoxDiskFailing
        expr: quayvox_control_disk_failing == 1 or quayvox_relay_disk_failing == 1 or quayvox_recorder_disk_failing == 1
        for: 0m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write to its data_dir. Free space or replace the disk."
      - alert: QuayvoxDamagedFiles
        expr: quayvox_damaged_files > 0
        for: 0m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} set damaged files aside. Check its disk, then remove data_dir/*.damaged-*."
      - alert: QuayvoxDiskSpaceLow
        expr: quayvox_control_disk_available_bytes < 1e9
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has under 1 GB free. Move old files out of data_dir/audit-archive."
      - alert: QuayvoxAuditArchiveFailing
        expr: quayvox_control_archive_failing == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot archive audit records, and will refuse changes. Its log has the cause."
      - alert: QuayvoxForkDetected
        expr: quayvox_relay_fork_detected == 1
        for: 0m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} was offered two histories for one version."
      - alert: QuayvoxVersionLag
        expr: min_over_time(quayvox_node_version_lag[1m]) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is behind, so moves and mutes may not be in effect there."
      - alert: QuayvoxLateSpeech
        expr: max by (site) (rate(quayvox_listener_on_time_frames_total[5m]) / rate(quayvox_listener_frames_total[5m])) < 0.99
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Under 99% of speech is on time at {{ $labels.site }}. Check its Wi-Fi."
      - alert: QuayvoxHighRepairRate
        expr: rate(quayvox_relay_events_total{event="repairs_sent"}[5m]) / ignoring (event) rate(quayvox_relay_events_total{event="frames_forwarded"}[5m]) > 0.3
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} repairs over 30% of frames. Check the Wi-Fi of its site."
      - alert: QuayvoxRelayOverloaded
        expr: rate(quayvox_relay_drops_total{reason=~"overloaded|queue_full|worker_ring_full"}[1m]) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} drops frames ({{ $labels.reason }}). Add workers or a relay."
      - alert: QuayvoxCertificateNotRenewed
        expr: quayvox_certificate_expiry_timestamp_seconds - time() < 150 * 86400
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot renew its certificate. Check that it reaches the API."
