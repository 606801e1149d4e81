mod half_duplex;
mod lease;
