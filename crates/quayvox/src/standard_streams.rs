//! Standard output and standard error. A failed write does not interrupt a command, because the exit
//! status must report the command's own outcome. `println!` would panic.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};
use std::sync::OnceLock;

/// The first failed write to standard output. Later output is discarded, so that it has no gap.
static OUTPUT_ERROR: OnceLock<io::Error> = OnceLock::new();

pub fn print_bytes(bytes: &[u8]) {
    let mut output = io::stdout().lock();
    if is_output_open()
        && let Err(error) = output.write_all(bytes).and_then(|()| output.flush())
    {
        OUTPUT_ERROR.get_or_init(|| error);
    }
}

pub fn print_line(text: impl Display) {
    print_bytes(format!("{text}\n").as_bytes());
}

/// Writes one line to standard error.
pub fn print_diagnostic(text: impl Display) {
    let _unreportable = io::stderr().write_all(format!("{text}\n").as_bytes());
}

pub fn is_output_open() -> bool {
    OUTPUT_ERROR.get().is_none()
}

/// Returns why output was lost. A closed pipe, as with `| head`, is the reader's choice and no error.
pub fn get_output_error() -> Option<&'static io::Error> {
    OUTPUT_ERROR.get().filter(|error| error.kind() != ErrorKind::BrokenPipe)
}
