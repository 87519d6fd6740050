//! The drivers of the real logic. Each does in virtual time what the product's own driver does.

mod phone;
mod replica;
mod thief;
mod tower;

pub use phone::Phone;
pub(crate) use phone::setup as phone_setup;
pub(crate) use replica::{ReplicaNode, relay_settings};
pub(crate) use thief::pursue;
pub(crate) use tower::TowerNode;

/// The contents of an `Input::Reply`, if they are of these types.
fn reply<K: 'static, T: 'static>(reply: Box<dyn std::any::Any>) -> (K, Option<T>) {
    *reply.downcast().expect("a node makes one kind of call")
}
