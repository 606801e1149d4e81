//! Draws a page's link in a terminal.

use std::io::IsTerminal;

use quayvox_api::types::PageLink;

/// The light modules around the code that a scanner needs.
const MARGIN: usize = 4;

/// Returns the QR code, and then a line with the URL. Each character has two rows, and draws the light
/// modules, in colours that do not depend on the terminal's theme.
pub fn format_page_link(link: &PageLink) -> String {
    let is_light = |row: usize, column: usize| {
        let find_module = || {
            let modules = link.qr_code.get(row.checked_sub(MARGIN)?)?;
            modules.as_bytes().get(column.checked_sub(MARGIN)?).copied()
        };
        find_module() != Some(b'1')
    };
    let (start, end) =
        if std::io::stdout().is_terminal() { ("\x1b[97;40m", "\x1b[0m") } else { ("", "") };
    let size = link.qr_code.len() + 2 * MARGIN;
    let lines = (0..size).step_by(2).map(|row| {
        let blocks =
            (0..size).map(|column| match [row, row + 1].map(|row| is_light(row, column)) {
                [true, true] => '█',
                [true, false] => '▀',
                [false, true] => '▄',
                [false, false] => ' ',
            });
        format!("{start}{}{end}\n", String::from_iter(blocks))
    });
    String::from_iter(lines) + &link.url
}
