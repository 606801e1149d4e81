mod evacuation;
mod half_duplex;
mod lease;
