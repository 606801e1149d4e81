//! Turns log records into notices, so that they garble neither the screen nor the JSON lines.

use std::io::{self, Write};

use crate::context::Context;
use crate::notice::Notice;

struct NoticeWriter(Context);

impl Write for NoticeWriter {
    /// The subscriber passes one whole record to each call.
    fn write(&mut self, record: &[u8]) -> io::Result<usize> {
        self.0
            .publish_notice(Notice::Log { message: String::from_utf8_lossy(record).trim().into() });
        Ok(record.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn publish_log_records(context: &Context) {
    let context = context.clone();
    let builder = tracing_subscriber::fmt()
        .with_env_filter("quayvox=info")
        .with_ansi(false)
        .with_target(false)
        .without_time();
    let _already_installed = builder.with_writer(move || NoticeWriter(context.clone())).try_init();
}
