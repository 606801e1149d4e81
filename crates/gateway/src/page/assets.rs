//! The page's files, which are compressed at the first request.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::{LazyLock, OnceLock};

use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use flate2::Compression;
use flate2::write::GzEncoder;
use quayvox_console::{PAGE_SECURITY_POLICY, list_page_assets};
use ring::digest::{Context, SHA256};

/// It is not listed in its own `PATHS`.
const SERVICE_WORKER_PATH: &str = "/service_worker.js";

type Compress = fn(&[u8]) -> std::io::Result<Vec<u8>>;

/// The preferred one first.
const ENCODINGS: [(&str, Compress); 2] =
    [("br", compress_with_brotli), ("gzip", compress_with_gzip)];
/// The next level saves 7% of the voice module, and takes 4.5 s in place of 0.5.
const BROTLI_QUALITY: i32 = 9;

struct Asset {
    content_type: &'static str,
    body: Bytes,
    /// In the order of `ENCODINGS`.
    compressed_bodies: [OnceLock<Bytes>; ENCODINGS.len()],
}

/// By URL path.
static ASSETS: LazyLock<BTreeMap<String, Asset>> = LazyLock::new(|| {
    let (mut assets, mut hash) = (BTreeMap::new(), Context::new(&SHA256));
    for (path, quayvox_console::Asset { content_type, body }) in list_page_assets() {
        hash.update(body);
        assets.insert(
            path,
            Asset { content_type, body: body.into(), compressed_bodies: Default::default() },
        );
    }
    // A browser installs a new version when the bytes of this script change.
    let mut script = assets.remove(SERVICE_WORKER_PATH).expect("the page has a service worker");
    let version = data_encoding::HEXLOWER.encode(&hash.finish().as_ref()[..8]);
    let release = serde_json::json!({ "version": version, "paths": Vec::from_iter(assets.keys()) });
    script.body = [format!("self.release = {release};\n").as_bytes(), &script.body].concat().into();
    assets.insert(SERVICE_WORKER_PATH.into(), script);
    assets
});

pub(super) async fn serve_asset(uri: Uri, request_headers: HeaderMap) -> Response {
    let Some(asset) = ASSETS.get(uri.path()) else {
        return (StatusCode::NOT_FOUND, "no such page; scan the QR code again\n").into_response();
    };
    let headers = [
        (header::CONTENT_TYPE, asset.content_type),
        (header::CONTENT_SECURITY_POLICY, PAGE_SECURITY_POLICY),
    ];
    let accepted =
        request_headers.get(header::ACCEPT_ENCODING).and_then(|value| value.to_str().ok());
    let mut encodings = ENCODINGS.into_iter().zip(&asset.compressed_bodies);
    let Some(((encoding, compress), body)) =
        encodings.find(|((name, _), _)| accepted.is_some_and(|accepted| accepted.contains(name)))
    else {
        return (headers, asset.body.clone()).into_response();
    };
    // This thread's tunnels cannot wait for it, and a cancelled request must not start it again.
    let task = tokio::task::spawn_blocking(move || {
        body.get_or_init(|| compress(&asset.body).expect("a Vec takes all bytes").into()).clone()
    });
    let body = task.await.expect("compression does not panic");
    (headers, [(header::CONTENT_ENCODING, encoding)], body).into_response()
}

fn compress_with_brotli(mut bytes: &[u8]) -> std::io::Result<Vec<u8>> {
    let parameters =
        brotli::enc::BrotliEncoderParams { quality: BROTLI_QUALITY, ..Default::default() };
    let mut output = Vec::new();
    brotli::BrotliCompress(&mut bytes, &mut output, &parameters).map(|_| output)
}

fn compress_with_gzip(bytes: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::best());
    encoder.write_all(bytes).and_then(|()| encoder.finish())
}
