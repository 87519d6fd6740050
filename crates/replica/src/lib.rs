//! A key-value state replicated by Raft.
