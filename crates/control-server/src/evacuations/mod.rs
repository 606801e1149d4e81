//! What the API shows of evacuations, and the check of a site plan's image.

pub mod csv;
pub mod plan_image;
pub mod roll_call;
pub mod stream;
