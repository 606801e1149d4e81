//! A headset with two links.

use crate::fixtures::*;

const INTERFACE_OPTIONS: &str = "--interface link0 --interface link1";
const LINK_NAMES: [&str; 2] = ["first", "second"];
const FREQUENCIES: [usize; 2] = [400, 600];

struct Fixture {
    network: TwoLinkNetwork,
    cluster: DevCluster,
    /// Both talk. The first has two links, and the second is wired.
    headsets: [HeadsetProcess; 2],
}

impl Fixture {
    fn start(options: &str, link_indexes: &[usize]) -> Self {
        let network = TwoLinkNetwork::create();
        link_indexes.iter().for_each(|index| network.add_link(*index));
        let (cluster, credentials) = start_crew(1, ["anna", "ben"]);
        let start_headset = |index: usize, options| {
            let options = format!("--talk open --no-cues {options}");
            HeadsetProcess::start_with_tone(&credentials[index], FREQUENCIES[index], &options)
        };
        let headsets =
            [network.headset.run_inside(|| start_headset(0, options)), start_headset(1, "")];
        headsets[0].wait_for_tone(FREQUENCIES[1], 1.0);
        headsets[1].wait_for_tone(FREQUENCIES[0], 1.0);
        headsets[0].record_audio(1000);
        Self { network, cluster, headsets }
    }

    /// Waits until the user and the dispatcher see the state of the link with `index`.
    fn wait_for_link(&mut self, index: usize, is_lost: bool) {
        let (headset, link) = (&mut self.headsets[0], LINK_NAMES[index]);
        headset.wait_for_event(json!({"event": "link_changed", "link": link, "is_lost": is_lost}));
        let active_link = LINK_NAMES[usize::from(is_lost && index == 0)];
        wait_until("the link is active", || headset.get_status()["active_link"] == active_link);
        wait_until("the dispatcher sees the link's state", || {
            run_ctl(&self.cluster, "user show anna")[format!("{link}_link_lost")] == is_lost
        });
    }

    /// Asserts that speech continues in both directions, with no alarm, while `action` runs.
    fn assert_continuous_speech(&mut self, description: &str, action: impl FnOnce(&mut Self)) {
        let starts = self.headsets.each_ref().map(|headset| headset.get_samples().len());
        action(self);
        self.headsets[0].record_audio(1000);
        for (index, headset) in self.headsets.iter().enumerate() {
            let is_audible = |block| measure_tone_gain(block, FREQUENCIES[1 - index]) > 0.5;
            let samples = headset.get_samples();
            let blocks = Vec::from_iter(samples[starts[index]..].chunks_exact(240).map(is_audible));
            let silence_ms =
                5 * blocks.split(|is_audible| *is_audible).map(<[_]>::len).max().unwrap();
            println!("measured: silence at headset {index}, {description}: {silence_ms} ms");
            assert!(silence_ms <= 60);
            assert_eq!(headset.count_events(json!({"cue": "link_lost"})), 0);
        }
        for (listener, talker) in [(0, 1), (1, 0)] {
            let mut get_count = |index: usize, key| {
                self.headsets[index].get_status()["counters"][key].as_u64().unwrap()
            };
            assert!(
                get_count(listener, "played_frame_count")
                    <= get_count(talker, "captured_frame_count")
            );
        }
    }

    /// Asserts that a view reaches the first headset, and that its alert reaches the control group.
    /// The alert moves its speech to the emergency's channel.
    fn assert_messages_pass(&mut self, channel: &str) {
        self.assert_view_arrives(channel);
        self.assert_alert_passes();
    }

    fn assert_view_arrives(&mut self, channel: &str) {
        run_ctl(&self.cluster, &format!("channel add {channel}"));
        run_ctl(&self.cluster, &format!("join anna {channel} --listen-only"));
        let headset = &mut self.headsets[0];
        wait_until("the view arrives", || {
            headset.get_status()["channels"].to_string().contains(channel)
        });
    }

    fn assert_alert_passes(&mut self) {
        let headset = &mut self.headsets[0];
        headset.send_command("emergency");
        let alert = wait_for_value("the alert arrives", || {
            let alerts = run_ctl(&self.cluster, "alert list");
            alerts.as_array()?.iter().find(|alert| alert["acknowledged_by"].is_null()).cloned()
        });
        run_ctl(&self.cluster, &format!("alert acknowledge {}", alert["id"].as_str().unwrap()));
        headset.wait_for_event(json!({"event": "emergency_acknowledged"}));
    }
}

#[test]
#[ignore = "needs root, and an idle machine"]
fn speech_and_messages_continue_when_either_link_is_cut_or_removed() {
    let mut fixture = Fixture::start(INTERFACE_OPTIONS, &[0, 1]);
    let run_during_cut =
        |fixture: &mut Fixture, index, selectors: &[&str], action: &dyn Fn(&mut Fixture)| {
            let rules = selectors
                .iter()
                .map(|selector| format!("add rule ip test faults {selector} link{index} drop;"));
            fixture.network.router.run_script(&format!("nft '{}'", String::from_iter(rules)));
            fixture.wait_for_link(index, true);
            action(fixture);
            fixture.network.router.run_script("nft flush chain ip test faults");
            fixture.wait_for_link(index, false);
        };
    let cuts = [&["iifname", "oifname"][..], &["iifname"], &["oifname"]];
    for index in 0..2 {
        for selectors in cuts {
            let name = format!("cut-link{index}-{}", selectors.join("-"));
            fixture.assert_continuous_speech(&name, |fixture| {
                run_during_cut(fixture, index, selectors, &|fixture| {
                    fixture.assert_view_arrives(&name)
                });
                // The next cut finds no copies in progress.
                fixture.headsets[0].record_audio(4000);
            });
        }
        fixture.assert_continuous_speech(&format!("link{index} removed"), |fixture| {
            fixture.network.headset.run_script(&format!("ip link delete link{index}"));
            fixture.wait_for_link(index, true);
            fixture.network.add_link(index);
            fixture.wait_for_link(index, false);
        });
    }
    for index in 0..2 {
        for selectors in cuts {
            run_during_cut(&mut fixture, index, selectors, &Fixture::assert_alert_passes);
        }
    }
}

#[test]
#[ignore = "needs root, and an idle machine"]
fn follows_new_addresses_on_both_links() {
    Fixture::start(INTERFACE_OPTIONS, &[0, 1]).assert_continuous_speech(
        "new addresses",
        |fixture| {
            for index in 0..2 {
                fixture.network.set_address(index, 7);
                fixture.headsets[0].record_audio(1000);
                fixture.network.headset.run_script(&format!("ip link delete link{}", 1 - index));
                fixture.wait_for_link(1 - index, true);
                fixture.network.add_link(1 - index);
                fixture.wait_for_link(1 - index, false);
            }
        },
    );
}

#[test]
#[ignore = "needs root, and an idle machine"]
fn starts_with_either_link_absent() {
    for options in [INTERFACE_OPTIONS, "--bind 10.0.0.2 --bind 10.1.0.2:5000"] {
        for absent_index in 0..2 {
            let mut fixture = Fixture::start(options, &[1 - absent_index]);
            fixture.assert_continuous_speech(&format!("link{absent_index} appears"), |fixture| {
                fixture.wait_for_link(absent_index, true);
                fixture.network.add_link(absent_index);
                fixture.wait_for_link(absent_index, false);
                fixture
                    .network
                    .headset
                    .run_script(&format!("ip link delete link{}", 1 - absent_index));
                fixture.assert_view_arrives("yard");
            });
            fixture.assert_alert_passes();
        }
    }
}

#[test]
#[ignore = "needs root, and an idle machine"]
fn an_alert_takes_the_second_link_if_the_first_drops_only_quic() {
    Fixture::start(INTERFACE_OPTIONS, &[0, 1]).assert_continuous_speech("no QUIC", |fixture| {
        for selector in ["iifname", "oifname"] {
            fixture.network.router.run_script(&format!(
                "nft 'add rule ip test faults {selector} link0 @th,64,8 >= 0x40 drop'"
            ));
        }
        fixture.headsets[0].send_command("emergency");
        fixture.headsets[1].wait_for_event(json!({"event": "emergency"}));
        fixture.assert_messages_pass("yard");
    });
}

#[test]
#[ignore = "needs root"]
fn marks_only_voice_and_headset_signalling_as_voice() {
    let mut fixture = Fixture::start(INTERFACE_OPTIONS, &[0, 1]);
    fixture.headsets[1].child.stop_with_signal(libc::SIGTERM);
    fixture.headsets[0].record_audio(1000);
    let (quic, voice) = ("@th,64,8 >= 0x40", "@th,64,8 < 0x40");
    let cases =
        [("lo", quic, false), ("lo", voice, true), ("wired", quic, true), ("wired", voice, true)];
    let mut script =
        "add table ip test; add chain ip test marks { type filter hook output priority 0; };"
            .to_owned();
    for (interface, kind, is_voice) in cases {
        for operator in if is_voice { ["==", "!="] } else { ["!=", "=="] } {
            script += &format!(
                "add rule ip test marks oifname {interface} ip protocol udp {kind} ip dscp {operator} ef counter;"
            );
        }
    }
    fixture.network.servers.run_script(&format!("nft '{script}'"));
    fixture.assert_messages_pass("yard");
    let rules = fixture.network.servers.run_script("nft list chain ip test marks");
    let are_used = rules
        .lines()
        .filter(|line| line.contains("counter"))
        .map(|line| !line.contains("packets 0 "));
    assert_eq!(Vec::from_iter(are_used), [true, false].repeat(cases.len()), "{rules}");
}

#[test]
fn works_on_its_second_link_while_the_first_is_absent() {
    let (cluster, [anna, ben]) = start_crew(1, ["anna", "ben"]);
    let mut listener =
        HeadsetProcess::start(&anna, "none", "--no-cues --interface absent0 --interface lo");
    let _talker = HeadsetProcess::start_with_tone(
        &ben,
        400,
        "--talk open --bind 127.0.0.1 --bind 127.0.0.2:0",
    );
    listener.wait_for_tone(400, 1.0);
    listener.wait_for_event(json!({"event": "link_changed", "link": "first", "is_lost": true}));
    wait_until("the dispatcher sees the lost link", || {
        run_ctl(&cluster, "user show anna")["first_link_lost"] == true
    });

    for (options, expected) in [
        ("--interface lo --interface lo", "two links must differ"),
        ("--interface a --interface b --interface c", "at most two links"),
        ("--interface 127.0.0.1", "use --bind"),
        ("--interface lo --bind 127.0.0.1", "cannot be used with"),
        ("--bind 127.0.0.1 --bind ::1", "IP version"),
    ] {
        let output = HeadsetProcess::create_command(&anna, "none", options).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected), "{options}: {message}");
    }
}
