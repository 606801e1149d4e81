//! The Linux headset client.
