//! A command's phone: its own, or the daemon's.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use tallyfern_serve::Seat;
use tallyfern_wallet::Event;
use tallyfern_wallet::phone::{Error, Phone};

/// Its methods stand in for those of the [`Phone`] that a daemon must keep to itself.
pub enum Held {
    Alone(Box<Phone>),
    Shared(Seat),
}

impl Held {
    pub fn is_shared(&self) -> bool {
        matches!(self, Self::Shared(_))
    }

    pub async fn run_until(
        &mut self,
        budget: Duration,
        on_event: impl FnMut(Event),
        is_done: impl FnMut(&Phone) -> bool,
    ) -> Result<bool, Error> {
        match self {
            Self::Alone(phone) => phone.run_until(budget, on_event, is_done).await,
            Self::Shared(seat) => Ok(seat.run_until(budget, on_event, is_done).await),
        }
    }

    /// A daemon goes on during `wait`.
    pub async fn meanwhile<T>(&mut self, wait: impl Future<Output = T>) -> T {
        match self {
            Self::Alone(_) => wait.await,
            Self::Shared(seat) => seat.meanwhile(wait).await,
        }
    }

    pub async fn go_offline(&mut self) {
        if let Self::Alone(phone) = self {
            phone.go_offline().await;
        }
    }

    pub fn discard_if_unused(self) -> Result<bool, Error> {
        match self {
            Self::Alone(phone) => phone.discard_if_unused(),
            Self::Shared(_) => Ok(false),
        }
    }
}

impl Deref for Held {
    type Target = Phone;

    fn deref(&self) -> &Phone {
        match self {
            Self::Alone(phone) => phone,
            Self::Shared(seat) => seat.phone(),
        }
    }
}

impl DerefMut for Held {
    fn deref_mut(&mut self) -> &mut Phone {
        match self {
            Self::Alone(phone) => phone,
            Self::Shared(seat) => seat.phone_mut(),
        }
    }
}
