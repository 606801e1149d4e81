//! Orders evacuations through the API, and reads their roll calls after the run.

use quayvox_api::types::{
    Evacuation, EvacuationEnd, EvacuationQuery, EvacuationStart, EvacuationStatus,
};
use quayvox_api::{Client, Request};
use quayvox_harness::history::LoggedEvacuation;

/// `key` is that of a start, and `None` for an end. The scheduler repeats an order that fails.
pub async fn send_order(client: Client, site: String, key: Option<String>) {
    let request = match key {
        Some(_) => Request::post_json(
            "/v1/evacuations/start",
            &EvacuationStart { site, drill: false, key },
        ),
        None => {
            Request::post_json("/v1/evacuations/end", &EvacuationEnd { site, id: None, key: None })
        }
    };
    let _result = client.fetch_json::<serde_json::Value>(request).await;
}

pub async fn fetch_logged_evacuations(client: &Client) -> anyhow::Result<Vec<LoggedEvacuation>> {
    let evacuations: Vec<Evacuation> = client.fetch_json(Request::get("/v1/evacuations")).await?;
    let mut logged = Vec::new();
    for Evacuation { id, site, ended_at, .. } in
        evacuations.into_iter().filter(|listed| listed.logged)
    {
        let query = EvacuationQuery { site, id: Some(id.clone()), ..EvacuationQuery::default() };
        let request = Request::get("/v1/evacuations/status").with_query(&query);
        let status: EvacuationStatus = client.fetch_json(request).await?;
        let confirmed_users = status.confirmed.iter().map(|entry| entry.user).collect();
        logged.push(LoggedEvacuation { id, is_active: ended_at.is_none(), confirmed_users });
    }
    Ok(logged)
}
