//! A serial port's control lines, as a radio's push-to-talk and carrier signals.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;

use nix::sys::termios::{ControlFlags, SetArg, tcgetattr, tcsetattr};

const KEY_LINES: libc::c_int = libc::TIOCM_RTS | libc::TIOCM_DTR;
const CARRIER_LINES: libc::c_int = libc::TIOCM_CTS | libc::TIOCM_CD;

pub struct SerialPort(File);

impl SerialPort {
    pub fn open(path: &str) -> io::Result<Self> {
        let flags = libc::O_NONBLOCK | libc::O_NOCTTY;
        let port = Self(File::options().read(true).custom_flags(flags).open(path)?);
        // The kernel has raised both lines for the opening.
        port.set_keyed(false)?;
        let mut settings = tcgetattr(&port.0)?;
        // It lowers them when the process ends, even by a crash. A lost carrier is no hang-up.
        settings.control_flags.insert(ControlFlags::HUPCL | ControlFlags::CLOCAL);
        settings.control_flags.remove(ControlFlags::CRTSCTS);
        tcsetattr(&port.0, SetArg::TCSANOW, &settings)?;
        Ok(port)
    }

    fn control_lines(
        &self,
        request: libc::Ioctl,
        mut lines: libc::c_int,
    ) -> io::Result<libc::c_int> {
        // SAFETY: TIOCMGET, TIOCMBIS and TIOCMBIC each access one `c_int`, which `lines` is.
        match unsafe { libc::ioctl(self.0.as_raw_fd(), request, &raw mut lines) } {
            0 => Ok(lines),
            _ => Err(io::Error::last_os_error()),
        }
    }

    pub fn set_keyed(&self, is_keyed: bool) -> io::Result<()> {
        let request = if is_keyed { libc::TIOCMBIS } else { libc::TIOCMBIC };
        self.control_lines(request, KEY_LINES).map(drop)
    }

    pub fn read_carrier(&self) -> io::Result<bool> {
        Ok(self.control_lines(libc::TIOCMGET, 0)? & CARRIER_LINES != 0)
    }
}

impl Drop for SerialPort {
    fn drop(&mut self) {
        // A port that fails has been unplugged, and keys nothing.
        let _ = self.set_keyed(false);
    }
}
