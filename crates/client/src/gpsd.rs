//! Reads the device's position from gpsd, by its JSON protocol.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::Duration;

use quayvox_headset::Position;

use crate::command::Command;
use crate::context::Context;
use crate::notice::Notice;

const WATCH_COMMAND: &[u8] = b"?WATCH={\"enable\":true,\"json\":true};\n";
const RECONNECTION_DELAY: Duration = Duration::from_secs(2);
/// gpsd is silent while it has no receiver, so this only renews the connection.
const READ_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_LINE_SIZE: u64 = 1 << 16;

/// A time-position-velocity report. Errors are in metres.
#[derive(serde::Deserialize)]
struct Report {
    class: String,
    /// 2 or 3 with a fix.
    mode: u8,
    lat: f64,
    lon: f64,
    eph: Option<f64>,
    epx: Option<f64>,
    epy: Option<f64>,
}

fn parse_fix(line: &[u8]) -> Option<Position> {
    let report = serde_json::from_slice::<Report>(line).ok()?;
    let accuracy_m = report.eph.or(report.epx.zip(report.epy).map(|(x, y)| x.hypot(y)));
    let position = Position::from_degrees(report.lat, report.lon, accuracy_m).ok();
    position.filter(|_| report.class == "TPV" && report.mode >= 2)
}

/// Returns when the connection ends.
fn read_fixes(address: SocketAddr, mut handle_fix: impl FnMut(Position)) -> io::Result<()> {
    let mut stream = TcpStream::connect_timeout(&address, RECONNECTION_DELAY)?;
    stream.set_read_timeout(Some(READ_TIMEOUT))?;
    stream.write_all(WATCH_COMMAND)?;
    let (mut reader, mut line) = (BufReader::new(stream), Vec::new());
    while reader
        .by_ref()
        .take(MAX_LINE_SIZE)
        .read_until(b'\n', &mut line)
        .is_ok_and(|size| size > 0)
    {
        parse_fix(&line).map(&mut handle_fix);
        line.clear();
    }
    Ok(())
}

/// Reports each outage once, and reconnects until the client stops.
pub fn spawn_gpsd_reader(address: SocketAddr, context: Context) {
    thread::spawn(move || {
        let mut was_unreachable = false;
        loop {
            let result =
                read_fixes(address, |fix| context.submit_command(Command::SetPosition(fix)));
            if !std::mem::replace(&mut was_unreachable, result.is_err())
                && let Err(error) = result
            {
                let error = anyhow::anyhow!("cannot reach gpsd at {address}: {error}");
                context.publish_notice(Notice::from_error(error));
            }
            thread::sleep(RECONNECTION_DELAY);
        }
    });
}

#[test]
fn only_a_valid_fix_is_a_position() {
    let fix = br#"{"class":"TPV","mode":3,"lat":51.9496,"lon":4.1453,"epx":3.0,"epy":4.0}"#;
    assert_eq!(parse_fix(fix), Position::from_degrees(51.9496, 4.1453, Some(5.0)).ok());
    for line in [
        r#"{"class":"TPV","mode":1,"lat":51.9,"lon":4.1}"#,
        r#"{"class":"TPV","mode":2}"#,
        r#"{"class":"TPV","mode":2,"lat":91,"lon":4.1}"#,
        r#"{"class":"AIS","mode":2,"lat":51.9,"lon":4.1}"#,
        r#"{"class":"VERSION","release":"3.25"}"#,
        "$GPGGA",
    ] {
        assert_eq!(parse_fix(line.as_bytes()), None, "{line}");
    }
}
