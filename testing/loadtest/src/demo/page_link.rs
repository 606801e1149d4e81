//! A user for whoever tries the demo on the worker's page.

use quayvox_api::types::{ChangeRequest, PageLink, PageLinkRequest};
use quayvox_api::{Client, ClusterFile, Request};
use quayvox_routing::{Change, Operation};

const USER_NAME: &str = "Demo phone";

/// Adds the user to an ordinary crew, unless an earlier start did, and returns a new link for it.
pub async fn create_demo_link(cluster: &ClusterFile) -> anyhow::Result<PageLink> {
    let client = Client::new(cluster.to_client_config())?;
    let snapshot = client.get_snapshot().await?;
    if snapshot.find_user(USER_NAME).is_none() {
        let crew = snapshot.iter_channels().find(|crew| !crew.priority && !crew.safety_critical);
        let join = crew.map(|crew| Operation::join_channel(USER_NAME, &crew.name, false));
        let change = Change::from_iter([Operation::add_user(USER_NAME)].into_iter().chain(join));
        client.submit_change(&ChangeRequest::new(change)).await?;
    }
    let body = PageLinkRequest {
        key: quayvox_api::generate_key(),
        user: USER_NAME.into(),
        lifetime_s: None,
    };
    Ok(client.fetch_json(Request::post_json("/v1/enrolment-tokens/page", &body)).await?)
}
