//! The files of the web console and of the worker's page, embedded in the binary. They are served as
//! written, with no build step. The exception is the voice module, which `build.rs` supplies.

static WEB_DIRECTORY: include_dir::Dir = include_dir::include_dir!("$CARGO_MANIFEST_DIR/web");
/// Both are empty in a build without voice.
static VOICE_BINDINGS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/engine.js"));
static VOICE_MODULE: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/engine_bg.wasm"));

/// `connect-src` admits the other control nodes. A policy can name neither an IPv6 address nor a
/// node that is added after the page has loaded.
pub const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; connect-src https:; img-src 'self' data:; \
    script-src 'self' 'wasm-unsafe-eval'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

/// `connect-src` admits the other relays.
pub const PAGE_SECURITY_POLICY: &str = "default-src 'self'; connect-src https: wss:; media-src blob:; \
    script-src 'self' 'wasm-unsafe-eval'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

/// The worker's page has these of the console's files, and all of its own directory.
const SHARED_PATHS: [&str; 12] = [
    "dom.js",
    "suspension.js",
    "voice/alarm_tone.js",
    "voice/build.js",
    "voice/devices.js",
    "voice/engine.js",
    "voice/engine_bg.wasm",
    "voice/headset.js",
    "voice/held_controls.js",
    "voice/runner.js",
    "voice/tunnels.js",
    "voice/worklet.js",
];
const PAGE_DIRECTORY: &str = "page";

pub struct Asset {
    pub content_type: &'static str,
    pub body: &'static [u8],
}

/// Returns a file of the console. `path` is a request's URL path.
pub fn find_asset(path: &str) -> Option<Asset> {
    let path = if path == "/" { "index.html" } else { path.trim_start_matches('/') };
    load_asset(path).filter(|_| !std::path::Path::new(path).starts_with(PAGE_DIRECTORY))
}

/// Returns the files of the worker's page, each with its URL path.
pub fn list_page_assets() -> impl Iterator<Item = (String, Asset)> {
    let files = WEB_DIRECTORY.get_dir(PAGE_DIRECTORY).into_iter().flat_map(include_dir::Dir::files);
    files.filter_map(|file| file.path().to_str()).chain(SHARED_PATHS).filter_map(|path| {
        let url_path = match path {
            "page/index.html" => "",
            // A service worker controls only its own directory.
            "page/service_worker.js" => "service_worker.js",
            _ => path,
        };
        Some((format!("/{url_path}"), load_asset(path)?))
    })
}

fn load_asset(path: &str) -> Option<Asset> {
    let content_type = match path.rsplit_once('.')?.1 {
        "html" => "text/html; charset=utf-8",
        "css" => "text/css; charset=utf-8",
        "js" => "text/javascript; charset=utf-8",
        "svg" => "image/svg+xml",
        "webmanifest" => "application/manifest+json",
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
