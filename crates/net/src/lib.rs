//! Noise over TCP, framing and limits.
