//! A sync that succeeds has left nothing to collect.
