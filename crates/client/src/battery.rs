//! Reports the level of the device's battery.

use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use crate::command::Command;
use crate::context::Context;

const POWER_SUPPLY_DIRECTORY: &str = "/sys/class/power_supply";
const POLL_INTERVAL: Duration = Duration::from_secs(60);

pub fn spawn_battery_monitor(context: Context) {
    thread::spawn(move || {
        loop {
            if let Some(percent) = read_battery_percent(POWER_SUPPLY_DIRECTORY.as_ref()) {
                context.submit_command(Command::SetBatteryLevel(percent));
            }
            thread::sleep(POLL_INTERVAL);
        }
    });
}

/// Returns the level of the fullest battery. One with the scope `Device` powers only a peripheral.
fn read_battery_percent(directory: &Path) -> Option<u32> {
    let levels = fs::read_dir(directory).ok()?.flatten().filter_map(|supply| {
        let read_attribute =
            |name| fs::read_to_string(supply.path().join(name)).unwrap_or_default();
        let is_battery = read_attribute("type").trim() == "Battery"
            && read_attribute("scope").trim() != "Device";
        read_attribute("capacity").trim().parse().ok().filter(|_| is_battery)
    });
    levels.max()
}

#[test]
fn ignores_chargers_and_the_batteries_of_peripherals() {
    let directory = tempfile::tempdir().unwrap();
    for values in
        [["Battery", "System", "41"], ["Battery", "Device", "90"], ["USB", "System", "100"]]
    {
        let path = directory.path().join(values[2]);
        fs::create_dir(&path).unwrap();
        for (name, value) in ["type", "scope", "capacity"].iter().zip(values) {
            fs::write(path.join(name), format!("{value}\n")).unwrap();
        }
    }
    assert_eq!(read_battery_percent(directory.path()), Some(41));
}
