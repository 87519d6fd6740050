//! Events on their way from an exchange to the owner.

use std::task::Context;

use futures_util::future::BoxFuture;

use crate::{Event, Switchboard};

/// While the owner's queue is full, so many get in for each of a link's frames.
pub const TRAY_EVENTS: usize = 64;

#[derive(Default)]
pub struct Tray {
    events: Vec<Event>,
    /// Earlier ones, which wait for room in the owner's queue.
    handing: Option<BoxFuture<'static, ()>>,
}

impl Tray {
    pub fn has_room(&self) -> bool {
        self.events.len() < TRAY_EVENTS
    }

    /// A connection's last event goes in even if there is no room.
    pub fn put(&mut self, event: Event) {
        self.events.push(event);
    }

    pub fn is_empty(&self) -> bool {
        self.events.is_empty() && self.handing.is_none()
    }

    pub fn hand_over(&mut self, switchboard: &Switchboard, context: &mut Context) {
        loop {
            self.handing.take_if(|it| it.as_mut().poll(context).is_ready());
            if self.handing.is_some() || self.events.is_empty() {
                return;
            }
            let (switchboard, events) = (switchboard.clone(), std::mem::take(&mut self.events));
            self.handing = Some(Box::pin(async move { switchboard.report_all(events).await }));
        }
    }
}
