//! How a part says that one of its invariants does not hold.

/// The invariant that does not hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it is not so that {0}")]
pub struct Broken(&'static str);

pub(crate) fn holds(is_true: bool, invariant: &'static str) -> Result<(), Broken> {
    is_true.then_some(()).ok_or(Broken(invariant))
}
