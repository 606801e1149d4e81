//! The web console's files, embedded in the binary. They are served as written, with no build step.
//! The exception is the voice module, which `build.rs` supplies.

static WEB_DIRECTORY: include_dir::Dir = include_dir::include_dir!("$CARGO_MANIFEST_DIR/web");
/// Both are empty in a build without voice.
static VOICE_BINDINGS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/engine.js"));
static VOICE_MODULE: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/engine_bg.wasm"));

/// `connect-src` admits the other control nodes. A policy can name neither an IPv6 address nor a
/// node that is added after the page has loaded.
pub const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; connect-src https:; img-src 'self' data:; \
    script-src 'self' 'wasm-unsafe-eval'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

pub struct Asset {
    pub content_type: &'static str,
    pub body: &'static [u8],
}

/// `path` is a request's URL path.
pub fn find_asset(path: &str) -> Option<Asset> {
    let path = if path == "/" { "index.html" } else { path.trim_start_matches('/') };
    let content_type = match path.rsplit_once('.')?.1 {
        "html" => "text/html; charset=utf-8",
        "css" => "text/css; charset=utf-8",
        "js" => "text/javascript; charset=utf-8",
        "svg" => "image/svg+xml",
        "wasm" => "application/wasm",
        _ => return None,
    };
    let body = match path {
        "voice/engine.js" => VOICE_BINDINGS,
        "voice/engine_bg.wasm" => VOICE_MODULE,
        "voice/build.js" if VOICE_MODULE.is_empty() => b"export const HAS_VOICE_MODULE = false;",
        _ => WEB_DIRECTORY.get_file(path)?.contents(),
    };
    (!body.is_empty()).then_some(Asset { content_type, body })
}
