//! The beginning and the end of connections to phones and peers.

mod admit_hello;
mod end_session;
mod greet_phone;
mod keep_passes;
mod link_peer;
mod refuse_phone;
mod time_waits;
mod work_ahead;
