//! Length-prefixed messages on an authenticated stream.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

pub async fn write_message(
    writer: &mut (impl AsyncWrite + Unpin),
    message: &impl Serialize,
) -> anyhow::Result<()> {
    let body = postcard::to_vec(message)?;
    writer.write_all(&[&(body.len() as u64).to_be_bytes()[..], &body].concat()).await?;
    Ok(writer.flush().await?)
}

pub async fn read_message<Message: DeserializeOwned>(
    reader: &mut (impl AsyncRead + Unpin),
) -> anyhow::Result<Message> {
    let length = reader.read_u64().await?;
    let mut body = Vec::new();
    reader.take(length).read_to_end(&mut body).await?;
    Ok(postcard::from_bytes(&body)?)
}
