//! The web console's files, embedded in the binary. They are served as written, with no build step.

static WEB_DIRECTORY: include_dir::Dir = include_dir::include_dir!("$CARGO_MANIFEST_DIR/web");

/// `connect-src` admits the other control nodes. A policy can name neither an IPv6 address nor a
/// node that is added after the page has loaded.
pub const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; connect-src https:; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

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
        _ => return None,
    };
    Some(Asset { content_type, body: WEB_DIRECTORY.get_file(path)?.contents() })
}
