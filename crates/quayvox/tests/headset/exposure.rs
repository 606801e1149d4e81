//! What stray datagrams, or a stuck reader of events, can do to a real client.

use std::io::Write;
use std::net::UdpSocket;
use std::process::Stdio;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::fixtures::*;

#[test]
fn stray_datagrams_of_any_size_do_not_interrupt_speech() {
    let (_cluster, [anna, ben]) = start_crew(1, ["anna", "ben"]);
    let address = UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let listener = HeadsetProcess::start(&ben, "none", &format!("--no-cues --bind {address}"));
    let mut talker = HeadsetProcess::start_with_tone(&anna, 400, "");
    talker.send_command("press");
    listener.wait_for_tone(400, 1.0);
    let count_log_records = || listener.count_events(json!({"event": "log"}));
    let log_record_count = count_log_records();

    let (socket, mut random) =
        (UdpSocket::bind("127.0.0.1:0").unwrap(), SmallRng::seed_from_u64(1));
    // Voice for either session on either link, short QUIC, and long QUIC.
    let prefixes: [&[u8]; 5] =
        [&[], &[1, 0, 0, 0, 0, 0], &[0x21, 0, 0, 0, 0, 1], &[0x47], &[0xc0, 0, 0, 0, 1, 8]];
    for size in (0..=2048).chain([1316; 1000]).chain([9000, 65_507]) {
        for prefix in prefixes {
            let bytes = prefix.iter().copied().chain((&mut random).random_iter());
            socket.send_to(&Vec::from_iter(bytes.take(size)), address).unwrap();
        }
        std::thread::sleep(std::time::Duration::from_micros(500));
    }
    listener.wait_for_tone(400, 1.0);
    // A confined panic writes a log record.
    assert_eq!(count_log_records(), log_record_count);
}

#[test]
fn a_client_whose_event_pipe_is_full_still_talks() {
    let (_cluster, [anna, ben]) = start_crew(1, ["anna", "ben"]);
    let listener = HeadsetProcess::start(&ben, "none", "--no-cues");
    let (_reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(&[0; 65_536]).unwrap();
    let tone_path = anna.with_extension("wav");
    write_tone(&tone_path, 400);
    let mut command =
        HeadsetProcess::create_command(&anna, tone_path, "--no-gain-control --output none");
    command.stdin(Stdio::piped()).stdout(writer.try_clone().unwrap()).stderr(writer);
    let mut talker = ChildGuard::spawn(&mut command);
    let commands = talker.0.stdin.as_mut().unwrap();
    // More replies than the queue of notices holds.
    write!(commands, "{}", "status\n".repeat(1200)).unwrap();
    wait_until("the listener hears the talker", || {
        writeln!(commands, "release\npress").unwrap();
        !is_silent(&listener.record_audio(500))
    });
    writeln!(commands, "release").unwrap();
    listener.assert_silence();
}
