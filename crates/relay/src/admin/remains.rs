//! What keeps a draining, retired or abandoned relay from being stopped.

use std::time::{Duration, Instant};

use tallyfern_admin::Remains;
use tallyfern_replica::{Observer, StateView};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::{PaymentHash, Tag};
use tokio::sync::watch;

use crate::parts::channels::{ChannelRecord, Party, Phase};
use crate::parts::mail::Mail;
use crate::parts::payments::Payment;
use crate::parts::rollback::Rollback;
use crate::store::{LoadError, Prefix, read_all};

const PAUSE: Duration = Duration::from_millis(500);
/// A count reads every record, so it takes no more than this part of the time.
const TIME_PART: u32 = 10;

/// Tells the operator of a relay that is winding down what is left, until the receiver is dropped.
pub(crate) fn keep_counting(
    status: RelayStatus,
    replica: Observer,
) -> watch::Receiver<Option<Remains>> {
    let (told, receiver) = watch::channel(None);
    tokio::spawn(async move {
        while status != RelayStatus::Serving && !told.is_closed() {
            let (started, state) = (Instant::now(), replica.applied());
            let Ok(counted) = tokio::task::spawn_blocking(move || count(status, &state)).await
            else {
                return;
            };
            match counted {
                Ok(left) if told.send_replace(Some(left)) == Some(left) => {}
                Ok(Remains { channels, trunks, closing, payments }) => {
                    tracing::info!(?status, channels, trunks, closing, payments, "winding down");
                }
                Err(error) => tracing::error!(%error, "cannot count what is left"),
            }
            tokio::time::sleep(PAUSE.max(TIME_PART * started.elapsed())).await;
        }
    });
    receiver
}

fn count(status: RelayStatus, state: &StateView) -> Result<Remains, LoadError> {
    let mut left = Remains::default();
    for entry in read_all::<PaymentHash, Payment>(state, Prefix::Payments) {
        let (_, sent) = entry?;
        left.payments += u64::from(sent.outcome().is_none() || sent.owes_peer);
    }
    // What only waits in a retired relay's mailboxes follows its payee from the payer's relay.
    let can_deliver = status == RelayStatus::Draining;
    for entry in read_all::<PaymentHash, Mail>(state, Prefix::Mail) {
        let (_, mail) = entry?;
        left.payments += u64::from(mail.upstream.is_some() || (can_deliver && mail.is_waiting()));
    }
    if status == RelayStatus::Abandoned {
        // Its other payments end with its channels.
        left.payments = Rollback::count_untold_refunds(state)?;
        left.channels = Rollback::count_strays(state)?;
    }
    for entry in read_all::<Tag, ChannelRecord>(state, Prefix::Channels) {
        let (_, record) = entry?;
        match record.party {
            _ if !record.is_alive() && !matches!(record.phase, Phase::Splicing) => {
                left.closing += 1
            }
            Party::Phone { .. } => left.channels += 1,
            Party::Relay(_) => left.trunks += 1,
        }
    }
    Ok(left)
}
