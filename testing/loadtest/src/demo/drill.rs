//! The demo's places and site plans, and its evacuation drill.

use std::time::Duration;

use quayvox_api::types::*;
use quayvox_api::{Client, ClientConfig, Request, generate_key};
use quayvox_routing::Topology;

/// The crews are online by then.
const DRILL_DELAY: Duration = Duration::from_secs(10);
const DRILL_DURATION: Duration = Duration::from_secs(40);
/// With their positions in `plan.svg`.
const PLACES: [(&str, [f64; 2]); 6] = [
    ("Berth 1", [0.26, 0.3]),
    ("Berth 2", [0.74, 0.3]),
    ("Yard A", [0.26, 0.61]),
    ("Yard B", [0.74, 0.61]),
    ("Workshop", [0.2, 0.88]),
    ("Gate", [0.5, 0.91]),
];

/// Returns a locally administered address. `place_index` wraps around.
pub fn build_bssid(site_index: usize, place_index: usize) -> u64 {
    2 << 40 | (site_index << 16 | (place_index % PLACES.len())) as u64
}

pub async fn create_site_plans(client: &Client, topology: &Topology) -> anyhow::Result<()> {
    let post_file =
        |path, body: Vec<u8>| Request::post_bytes(path, "application/octet-stream", body.into());
    let mut rows = vec!["BSSID,Name,Site".to_string()];
    for (site_index, site) in topology.sites.values().enumerate() {
        rows.extend(PLACES.iter().enumerate().map(|(index, (name, _))| {
            format!("{:012x},{name},{}", build_bssid(site_index, index), site.name)
        }));
    }
    let query = PlaceImportQuery { key: generate_key(), replace: false, sheet: None };
    client
        .send_request(post_file("/v1/places/import", rows.join("\n").into()).with_query(&query))
        .await?;
    for site in topology.sites.values().map(|site| site.name.to_string()) {
        let query = SiteUploadQuery { site: site.clone(), key: generate_key(), remove: false };
        let request = post_file("/v1/site-assets/plan", include_bytes!("plan.svg").into());
        client.send_request(request.with_query(&query)).await?;
        let places = PLACES.map(|(name, point)| (name.into(), Some(point.into()))).into();
        let markers = PlanMarkers { site, key: generate_key(), places };
        client.send_request(Request::post_json("/v1/site-assets/markers", &markers)).await?;
    }
    Ok(())
}

/// Blocks until the all-clear. It leaves a real evacuation alone.
pub fn run_drill(config: ClientConfig, site: String) -> anyhow::Result<()> {
    std::thread::sleep(DRILL_DELAY);
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let client = Client::new(config)?;
        let start = EvacuationStart { site: site.clone(), drill: true, key: Some(generate_key()) };
        let status: EvacuationStatus =
            client.fetch_json(Request::post_json("/v1/evacuations/start", &start)).await?;
        if let Some(drill) = status.evacuation.filter(|evacuation| evacuation.drill) {
            tokio::time::sleep(DRILL_DURATION).await;
            let end = EvacuationEnd { site, id: Some(drill.id), key: None };
            client.send_request(Request::post_json("/v1/evacuations/end", &end)).await?;
        }
        Ok(())
    })
}
