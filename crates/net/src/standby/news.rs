//! A new leader sends its tokens back: at once where there is business, and slowly to the idle.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::interval;

use super::tokens::{CROWD, Line};
use super::{TakeoverToken, token_in};
use crate::Switchboard;
use crate::datagram::{Id, Notice};
use crate::udp::DatagramSocket;

const STEP: Duration = Duration::from_millis(5);
/// Any faster, and phones that have business would queue behind the idle at each of their flights.
const IDLE_A_STEP: usize = 1;
const BUSY_A_STEP: usize = 20;
/// A crowd of idle phones is called only by summons, for so many steps. Their pings have brought them
/// by then, as evenly as can be (journal 9520).
const CROWD_STEPS: usize = 6000;
/// Datagrams get lost, so each goes again this many steps after its first.
const COPIES_AFTER_STEPS: [usize; 3] = [0, 30, 90];
/// A receipt takes the place of this copy, so that no address gets over three times its bytes.
const SPARED_COPY: usize = COPIES_AFTER_STEPS[2];

/// What has not been sent yet of the latest takeover's news.
#[derive(Clone, Default)]
pub struct News(Arc<Mutex<Untold>>);

#[derive(Default)]
struct Untold {
    phones: HashMap<TakeoverToken, (Id, SocketAddr)>,
    /// These go at the next step.
    summoned: Vec<(Id, SocketAddr)>,
}

impl Switchboard {
    /// After a takeover, these connections hear of it now, and not in their turn.
    pub fn summon(&self, tokens: impl IntoIterator<Item = TakeoverToken>) {
        self.post().news.summon(tokens);
    }
}

impl News {
    fn untold(&self) -> MutexGuard<'_, Untold> {
        self.0.lock().expect("no holder panics")
    }

    fn summon(&self, tokens: impl IntoIterator<Item = TakeoverToken>) {
        let Untold { phones, summoned } = &mut *self.untold();
        summoned.extend(tokens.into_iter().filter_map(|token| phones.remove(&token)));
    }

    /// `is_news` says no to a token that has found this server. If the network `is_jammed`, only the
    /// first of the busy are told, and slowly. The rest are dialling already, and news would add to that.
    pub fn announce<F: Fn(&Id) -> bool>(
        &self,
        socket: DatagramSocket,
        Line { tokens, busy, receipted }: Line,
        (is_jammed, is_news): (bool, F),
    ) -> impl Future<Output = ()> + use<F> {
        self.untold().phones.extend(tokens.iter().map(|&it| (token_in(it.0), it)));
        let busy = if is_jammed { busy.min(CROWD) } else { busy };
        let is_crowd = tokens.len() - busy >= CROWD;
        let (called, least_steps) = if is_crowd { (busy, CROWD_STEPS) } else { (tokens.len(), 0) };
        let news = self.clone();
        async move {
            let (mut line, mut steps) = (tokens[..called].iter(), interval(STEP));
            let (mut lots, mut last_step) = (Vec::<Vec<_>>::new(), 0);
            while line.len() > 0 || lots.len() <= least_steps.max(last_step + COPIES_AFTER_STEPS[2])
            {
                steps.tick().await;
                let is_busy = !is_jammed && called - line.len() < busy;
                let due = line.by_ref().take(if is_busy { BUSY_A_STEP } else { IDLE_A_STEP });
                news.summon(due.map(|&(id, _)| token_in(id)));
                let lot = std::mem::take(&mut news.untold().summoned);
                last_step = if lot.is_empty() { last_step } else { lots.len() };
                lots.push(lot);
                for age in COPIES_AFTER_STEPS {
                    for &(token, phone) in lots.iter().nth_back(age).into_iter().flatten() {
                        if is_news(&token) && !(age == SPARED_COPY && receipted.contains(&token)) {
                            socket.send(&Notice::TakenOver.datagram(token), phone);
                        }
                    }
                }
            }
            let phones = &mut news.untold().phones;
            tokens.iter().for_each(|&(id, _)| _ = phones.remove(&token_in(id)));
            phones.shrink_to_fit();
        }
    }
}
