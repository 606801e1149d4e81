//! Length-prefixed messages on an authenticated stream. The format is self-describing, because
//! history types use tagged enums and flattened fields.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

pub async fn write_message(
    writer: &mut (impl AsyncWrite + Unpin),
    message: &impl Serialize,
) -> anyhow::Result<()> {
    let body = rmp_serde::to_vec_named(message)?;
    writer.write_all(&[&(body.len() as u64).to_be_bytes()[..], &body].concat()).await?;
    Ok(writer.flush().await?)
}

pub async fn read_message<Message: DeserializeOwned>(
    reader: &mut (impl AsyncRead + Unpin),
) -> anyhow::Result<Message> {
    let length = reader.read_u64().await?;
    let mut body = Vec::new();
    reader.take(length).read_to_end(&mut body).await?;
    Ok(rmp_serde::from_slice(&body)?)
}
