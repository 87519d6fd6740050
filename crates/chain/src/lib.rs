//! The chain interface and the simulated chain.
