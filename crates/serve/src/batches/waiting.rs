//! The rows of a batch that wait for a place among the wallet's unfinished payments.
//!
//! They are not stored. A repeat of the batch finds them again, as the rows that are unsent.

use tallyfern_wallet::Order;
use tallyfern_wallet::phone::{BatchId, Phone};

use crate::Refusal;

/// Left to the firm's other payments, while rows wait.
const SPARE_PLACES: usize = 128;
/// An update costs as much as all that the channel holds, so it should carry many rows.
const LEAST_PART: usize = 128;

#[must_use]
pub struct Waiting {
    batch: BatchId,
    /// In the batch's order.
    orders: Vec<Order>,
}

impl Waiting {
    pub(super) fn new(batch: BatchId, orders: Vec<Order>) -> Self {
        Self { batch, orders }
    }

    pub fn rows(&self) -> usize {
        self.orders.len()
    }

    fn next_part(&self, phone: &Phone) -> usize {
        match phone.wallet().free_places() {
            places if self.rows() <= places => self.rows(),
            places if places < SPARE_PLACES + LEAST_PART => 0,
            places => places - SPARE_PLACES,
        }
    }

    pub fn can_feed(&self, phone: &Phone) -> bool {
        self.next_part(phone) > 0
    }

    /// Queues and stores as many as have a place.
    pub fn feed(&mut self, phone: &mut Phone) -> Result<(), Refusal> {
        let part = self.next_part(phone);
        phone.queue_rows(self.batch, self.orders[..part].to_vec())?;
        self.orders.drain(..part);
        Ok(phone.store_order()?)
    }
}
