//! Asking for changes to a trunk. The guest sends its wishes, and the host collects both sides'.

use tallyfern_channel::{Channel, Violation, require};
use tallyfern_wire::channel::Side;
use tallyfern_wire::payment::Face;
use tallyfern_wire::peer::{ToPeer, Wish};
use tallyfern_wire::{PaymentHash, RelayId, Tag};

use crate::borrows::WishOnTrunkHandler;
use crate::parts::peers::{Trunk, is_new, is_proposed};

impl WishOnTrunkHandler<'_> {
    /// Sent on a new link, and again whenever a trunk opens or starts to close.
    pub fn send_sync(&mut self, relay: RelayId) {
        let open = self
            .peers
            .open_trunks(relay, self.channels)
            .map(|(tag, _, channel)| (tag, channel.state().number));
        self.peers.tell(relay, ToPeer::Sync(open.collect()));
        let own = self.settings.id;
        let hosted = self.peers.trunks(relay).tags().copied().collect::<Vec<_>>();
        for tag in hosted.into_iter().filter(|_| own < relay) {
            if let Some((_, signature)) = self.channels.mutual_close(&tag) {
                // A closing trunk is not resumed, and a guest in mid-update cannot take its close.
                let channel = &self.channels.get(&tag).expect("it has a mutual close").channel;
                for step in channel.resume(channel.state().number.saturating_sub(1)) {
                    self.peers.tell(relay, ToPeer::Step(tag, Box::new(step)));
                }
                self.peers.tell(relay, ToPeer::Farewell(tag, signature));
            }
        }
    }

    pub fn repeat_wishes(&mut self, relay: RelayId, tag: Tag) {
        for hash in self.peers.trunks(relay)[&tag].offered().collect::<Vec<_>>() {
            self.wish_for(relay, tag, hash);
        }
        let channel = self.channels.open(&tag).expect("the caller has seen it open");
        let ends = channel.state().locks.iter().filter_map(|lock| {
            match self.mail.behind(tag, &lock.hash) {
                Some(mail) => mail.preimage.map(Wish::Settle),
                None => Some(Wish::Return(lock.hash)),
            }
        });
        ends.collect::<Vec<_>>().into_iter().for_each(|wish| self.wish(relay, tag, wish));
    }

    pub fn wish(&mut self, relay: RelayId, tag: Tag, wish: Wish) {
        let new = self.channels.open(&tag).filter(|channel| is_new(channel, &wish, channel.side()));
        match new.map(Channel::side).filter(|_| self.peers.trunks(relay)[&tag].is_in_use()) {
            Some(Side::Host) => self.note_wish(relay, tag, wish, Side::Host),
            Some(Side::Guest) => self.peers.tell(relay, ToPeer::Wish(tag, wish)),
            None => {}
        }
    }

    pub fn on_guest_wish(&mut self, relay: RelayId, tag: Tag, wish: Wish) -> Result<(), Violation> {
        require(self.settings.id < relay, "a trunk's host sends a wish")?;
        if self
            .peers
            .open_trunk(relay, tag, self.channels)
            .is_some_and(|channel| is_new(channel, &wish, Side::Guest))
        {
            self.peers.trunks(relay)[&tag].takes_guests_wish()?;
            self.note_wish(relay, tag, wish, Side::Guest);
        }
        Ok(())
    }

    /// Unless a release waits for its room, a settlement waits a little for an update that it can ride on.
    fn note_wish(&mut self, relay: RelayId, tag: Tag, wish: Wish, wisher: Side) {
        let is_lazy = matches!(wish, Wish::Settle(_))
            && !self.peers.trunks(relay).is_crowded(self.chain.height());
        let at_ms =
            self.context.now_ms + if is_lazy { self.settings.directory.block_ms / 4 } else { 0 };
        self.peers.trunks_mut(relay)[&tag].note_wish(wish, wisher, at_ms);
    }

    /// The caller names the trunk in the payment's record, and then calls `wish_for`.
    pub fn reserve_room(&mut self, relay: RelayId, face: Face) -> Option<Tag> {
        let roomy = self.peers.open_trunks(relay, self.channels).filter(|(tag, trunk, channel)| {
            trunk.is_in_use()
                && face.amount <= trunk.room(channel)
                && !self.channels.is_unfunded(tag, self.recent)
                && trunk.takes_locks(channel, self.chain.height())
                && !is_proposed(channel, &face.hash)
        });
        // The oldest funds go first, except that a jammed trunk's updates are slow.
        let order = |(_, trunk, it): &(_, &Trunk, &Channel)| {
            (trunk.is_retiring(), trunk.is_jammed(it), Trunk::spare(it, it.side()))
        };
        let Some((tag, ..)) = roomy.min_by_key(order) else {
            let open = self.peers.open_trunks(relay, self.channels);
            let clashing = open.filter(|(.., it)| {
                it.state().lock(&face.hash).is_some_and(|lock| lock.offered_by != it.side())
            });
            // An honest peer has a hash on one trunk at a time, and no other gets more trunks for it.
            if let [tag] = Vec::from_iter(clashing.map(|(tag, ..)| tag))[..] {
                self.peers.trunks_mut(relay)[&tag].on_clash(self.chain.height());
            }
            self.peers.trunks_mut(relay).on_no_room(face.amount, self.chain.height());
            return None;
        };
        self.peers.trunks_mut(relay).on_room_found(face, self.chain.height());
        self.peers.offer_lock(relay, &tag, face);
        Some(tag)
    }

    /// Wishes for a payment's lock, or for its repayment.
    pub fn wish_for(&mut self, relay: RelayId, tag: Tag, hash: PaymentHash) {
        let side = self.settings.own_side(relay);
        let wish =
            self.payments.get(&hash).expect("a trunk keeps its payments' records").wish(side);
        self.wish(relay, tag, wish);
    }
}
