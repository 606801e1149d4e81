//! What all voice datagrams share: encryption, replay window, link clock and frame stamp.
