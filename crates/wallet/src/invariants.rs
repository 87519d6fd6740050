//! What must hold of the wallet's parts after every turn. Each part checks itself.

/// The invariant that does not hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it is not so that {0}")]
pub struct Broken(&'static str);

pub(crate) fn holds(is_true: bool, invariant: &'static str) -> Result<(), Broken> {
    is_true.then_some(()).ok_or(Broken(invariant))
}
