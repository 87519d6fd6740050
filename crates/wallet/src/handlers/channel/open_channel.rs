//! Making a channel: the first, one after a close, or a splice of the current one.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use tallyfern_channel::tx::MAX_FUNDING_COINS;
use tallyfern_channel::{Basis, Channel, ChannelKeys, Draft, Stake, Violation, require};
use tallyfern_wire::Amount;
use tallyfern_wire::chain::{Coin, OutputStatus, coin_script, is_commitment};
use tallyfern_wire::channel::{self, MAX_RETURNED_COINS, Open, SPLICE_FEE};
use tallyfern_wire::credit::Credit;
use tallyfern_wire::crypto::{SignKey, VerifyKey};
use tallyfern_wire::deadlines::BURIED_BLOCKS;
use tallyfern_wire::limits::MAX_RENEWAL_ROUND_TRIP_MS;
use tallyfern_wire::pass::EarlierChannel;
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::tower::Ticket;

use crate::borrows::OpenChannelHandler;
use crate::io::Event;
use crate::parts::chain::facts::Facts;
use crate::parts::channels::application::{Applying, Stage, UnseenCoins};
use crate::parts::link::session::Session;
use crate::records::coins::{OwnCoin, Wish, payout_secret};
use crate::records::home::{Custody, Home, Next, uploader};
use crate::records::orders::{OpenError, Opening};
use crate::records::text::quoted;

const MAX_REFUSAL_CHARS: usize = 200;
/// A relay must keep each attempt that it has signed, and keeps only so many. So once this many
/// have come to nothing, a `Commit` waits for its page, at the cost of a round trip.
const MAX_EARLY_COMMITS: usize = 8;
/// Two in each block, so that a coin which a reorg has undone can come back.
const MAX_LOOKS_FOR_COINS: u32 = 8;

impl OpenChannelHandler<'_> {
    pub fn open(&mut self, opening: Opening) -> Result<(), OpenError> {
        self.ownership.check_writer()?;
        if self.channels.home.is_some()
            || self.channels.next.is_some()
            || self.funds.opening.is_some()
            || self.funds.stays
            || self.recovery.restore.is_some()
        {
            return Err(OpenError::Exists);
        }
        if self.funds.wish.is_some() {
            return Err(OpenError::Busy);
        }
        if opening.coins.len() > MAX_FUNDING_COINS {
            return Err(OpenError::CoinCount);
        }
        let worth = opening.coins.iter().fold(0, |sum, coin| coin.amount.saturating_add(sum));
        if worth < opening.balance {
            return Err(OpenError::TooLittle);
        }
        self.funds.begin_opening(opening);
        Ok(())
    }

    pub fn apply_for_channel(&mut self) {
        let is_free =
            |session: &Session| session.is_welcomed() && !session.application.is_under_way();
        let Some(session) =
            self.link.session().filter(|it| is_free(it) && !self.conversation().is_visiting())
        else {
            return;
        };
        let is_invited = session.application.is_invited();
        let not_before_ms = session
            .application
            .not_before_ms()
            .max(self.search.shunned_until_ms(self.relays.relay));
        let may_draw_anew = self.relays.drawn_under.is_some() && session.refresh.is_pending();
        if self.channels.next.is_some() || self.recovery.restore.is_some() || may_draw_anew {
            return;
        }
        if self.channels.home.is_some() {
            return if is_invited {
                self.request_splice()
            } else {
                self.move_funds().ask_for_splice()
            };
        }
        let address = self.settings.seed.coin_key().public();
        let wanted = match &self.funds.opening {
            Some(Opening { coins, balance, .. }) => Some((
                coins.iter().map(|&coin| OwnCoin { coin, channel: None }).collect(),
                (*balance, address),
            )),
            None => self.money().reopening_coins().map(|it| (it.clone(), self.deposit_of(&it))),
        };
        if let Some((coins, (balance, change_key))) = wanted.filter(|_| {
            self.funds.wish.is_none() && self.effects.is_due(self.context, not_before_ms)
        }) {
            self.show_earlier_channel();
            self.request((&coins, balance), change_key, None, 0);
        }
    }

    /// A relay that ended before passes went on has named nobody to the registrar.
    fn show_earlier_channel(&mut self) {
        let has_ended = |it: &&Home| self.directory.status(it.ticket.relay).has_ended();
        let may_lack_pass = self.funds.allowance.is_none() && self.directory.pass_rules().is_some();
        if let Some(home) = self.channels.ended.iter().rfind(has_ended).filter(|_| may_lack_pass) {
            let (wallet, terms) = (self.settings.seed.link_key().public(), home.channel.terms());
            let keys =
                (terms.keys.host, &SignKey::new(payout_secret(&self.settings.seed, home.index)));
            let shown = EarlierChannel::sign(wallet, home.ticket, keys, terms.funding);
            self.link.talk().say_wrapped(&ToRelay::HadChannel(shown.into()));
        }
    }

    /// How much of `coins` the pass lets in, and where the rest goes: to the first one's key, as any
    /// change does.
    fn deposit_of(&self, coins: &[OwnCoin]) -> (Amount, VerifyKey) {
        let change = self.money().change_from(coins);
        let first = coins.first().filter(|_| change > 0).map(|it| self.money().key_of(it));
        let key = first.unwrap_or_else(|| self.settings.seed.coin_key());
        (OwnCoin::sum(coins).saturating_sub(change), key.public())
    }

    /// Call it while the wallet still has the funding's coins. A first opening leaves its change alone.
    fn change_of(&self, next: &Next) -> Option<OwnCoin> {
        (next.withdrawn == 0 && self.funds.opening.is_none()).then_some(())?;
        let own = |it: &OutPoint| self.funds.coins.iter().find(|own| own.coin.outpoint == *it);
        next.inputs().iter().filter_map(own).find_map(|spent| {
            let script = coin_script(&self.money().key_of(spent).public())?;
            let (vout, output) =
                (0..).zip(&next.tx.output).find(|it| it.1.script_pubkey == script)?;
            let outpoint = OutPoint { txid: next.tx.compute_txid(), vout };
            Some(OwnCoin { coin: Coin { outpoint, amount: output.value.to_sat() }, ..*spent })
        })
    }

    /// One in a greeting is the phone's to decline. On a slow link, claiming what fits first would
    /// make all the rest late.
    pub fn weigh_invitation(&mut self) {
        let Some(session) = self.link.session().filter(|session| session.application.is_invited())
        else {
            return;
        };
        let home = self.channels.usable_home().filter(|home| home.channel.is_at_rest());
        let is_free = self.channels.next.is_none() && self.recovery.restore.is_none();
        let amounts = || session.inbox.faces().map(|face| face.amount);
        let goes_first = |room: Amount| {
            amounts().fold(0, Amount::saturating_add) > room
                && (self.link.slow_round_trip_ms().is_some() || amounts().all(|it| it > room))
        };
        let is_quiet = session.inbox.is_empty()
            && !session.inbox.has_more()
            && self.incoming.len() == 0
            && !self.payments().has_paying_work()
            && self.funds.wish.is_none();
        let is_fast =
            self.link.slow_round_trip_ms().is_none_or(|it| it <= MAX_RENEWAL_ROUND_TRIP_MS);
        // The splice of an older kind of channel waits for a wake with nothing else to do.
        let is_due = |channel: &Channel| {
            goes_first(channel.state().balances.host)
                || (is_quiet && is_fast && !channel.terms().kind.has_bell())
        };
        if !(is_free && home.is_some_and(|home| is_due(&home.channel))) {
            self.link.talk().application.end_invitation();
        }
    }

    /// The fee pays for one coin, so a relay that has none of its own takes no more at a time.
    fn coins_to_splice(&self) -> Vec<OwnCoin> {
        let coins = self.money().deposit_coins().unwrap_or_default();
        let goes_alone = self.link.session().is_some_and(|it| it.application.was_refused())
            && !matches!(self.funds.wish, Some(Wish::Withdraw { .. }));
        let largest = coins.iter().copied().max_by_key(|own| own.coin.amount);
        let alone = largest.filter(|own| goes_alone && own.coin.amount > 2 * SPLICE_FEE);
        alone.map_or(coins, |own| vec![own])
    }

    /// What closes with holds have paid out. A refund comes back whole, so these go in for no fee,
    /// unless the relay refuses that or the splice has a fee anyway.
    fn returned_coins(&self, home: &Home) -> Option<Vec<OwnCoin>> {
        let (application, mut coins) =
            (&self.link.session()?.application, self.money().deposit_coins()?);
        let had_holds = |own: &OwnCoin| {
            let ended = self.channels.ended.iter().filter(|it| Some(it.index) == own.channel);
            ended.flat_map(Home::states).any(|state| !state.locks.is_empty())
        };
        let are_free = home.channel.terms().kind.has_bell()
            && !application.was_refused()
            && !matches!(self.funds.wish, Some(Wish::Withdraw { .. }))
            && coins.iter().all(had_holds)
            && self.money().change_from(&coins) == 0;
        coins.truncate(MAX_RETURNED_COINS);
        are_free.then_some(coins)
    }

    fn request_splice(&mut self) {
        let Some(home) = self.channels.usable_home().filter(|home| home.channel.is_at_rest())
        else {
            return;
        };
        let (had, returned) = (home.channel.state().balances.guest, self.returned_coins(home));
        let is_return = returned.is_some();
        let coins = returned.unwrap_or_else(|| self.coins_to_splice());
        let (deposit, change_key) = self.deposit_of(&coins);
        let free = (had + deposit).saturating_sub(self.money().held_back() + SPLICE_FEE);
        let (withdrawn, change_key) = match self.funds.wish {
            Some(Wish::Withdraw { amount, to }) if amount <= free => (amount, to),
            _ => (0, change_key),
        };
        // Coins that are unchecked, or that do not fit this splice, go into the next.
        let has_more = !coins.is_empty() || self.money().unspent_coins().is_none();
        let waits = has_more && self.money().withdrawal_needs_coins();
        // It was ordered against coins that have gone, and would ask for one splice after another.
        if withdrawn == 0 && !waits && matches!(self.funds.wish, Some(Wish::Withdraw { .. })) {
            self.funds.drop_wish();
            self.effects.emit(Event::Trouble(
                "nothing was withdrawn, as the channel has too little".into(),
            ));
        }
        let fee = if is_return || (coins.is_empty() && withdrawn == 0) { 0 } else { SPLICE_FEE };
        self.link.talk().application.end_invitation();
        self.request((&coins, had + deposit - withdrawn - fee), change_key, Some(fee), withdrawn);
    }

    fn request(
        &mut self,
        (coins, balance): (&[OwnCoin], Amount),
        change_key: VerifyKey,
        fee: Option<Amount>,
        withdrawn: Amount,
    ) {
        let (seed, index) = (self.settings.seed, self.channels.next_channel);
        // R8: the revocation seed follows from nothing that outlives this file.
        let keys = ChannelKeys::with_signer(self.effects.draw(), payout_secret(&seed, index));
        let coins = coins
            .iter()
            .map(|own| (own.coin.outpoint, own.coin.amount, self.money().key_of(own)))
            .collect();
        let uploader = uploader(&keys);
        let (mut stake, mut custody) = (Stake::new(keys, balance, coins, change_key), Custody::Own);
        if let Some(heir) = self.ownership.named_heir() {
            (stake, custody) = (stake.for_heir(heir.hashes()), Custody::Heir);
        }
        let (guest, host_balance) = (stake.contribution.clone(), self.funds.room);
        let kind = self.move_funds().next_kind();
        let request = Open::Request { kind, guest, host_balance, splice_fee: fee };
        if fee.is_none() {
            let accepted = self.accepted.iter().map(|it| Credit::payment(it.face.amount));
            let accepted = accepted.fold(Credit::NONE, Credit::with);
            self.choose_relay()
                .expected(accepted)
                .inspect(|&it| self.link.talk().say_wrapped(&ToRelay::Expect(it)));
        }
        self.link.say(&ToRelay::Request { request: Box::new(request), uploader, index });
        let applying = Applying {
            stage: Stage::Requested(Box::new(stake)),
            kind,
            uploader,
            fee,
            withdrawn,
            ticket: None,
            index,
            custody,
            unsent: None,
            unseen: UnseenCoins::default(),
        };
        self.link.talk().application.await_answer(Box::new(applying));
    }

    pub fn on_open(&mut self, answer: Open) -> Result<(), Violation> {
        let lacks_coins = !self.link.talk().application.unseen_coins().is_empty();
        let mut applying =
            self.link.talk().application.on_answer().ok_or(Violation("an answer to no request"))?;
        let old = self.channels.usable_home().map(|home| &home.channel);
        if applying.fee.is_some() && old.is_none() {
            return Ok(());
        }
        match applying.stage {
            Stage::Requested(stake) => {
                let (kind, penalty_window) = (applying.kind, self.directory.penalty_window);
                let drafted = Draft::commit(
                    Basis { kind, penalty_window, splice: old.zip(applying.fee) },
                    *stake,
                    answer,
                );
                let (draft, commit) =
                    drafted.or(Err(Violation("the channel that it offers is not valid")))?;
                // The relay may sign now, and the same keys and coins would make the same channel again.
                self.channels.use_indexes_below(applying.index + 1);
                self.vouch_for_state().carry_receipts_over(draft.tag());
                // To call a funding off costs a fee. A stuck splice costs a close, as any refusal to serve does.
                if applying.fee.is_none() && draft.stake().coins().next().is_some() {
                    applying.unseen = UnseenCoins::new(draft.their_coins());
                }
                let fits = |it: &Ticket| {
                    (it.relay, it.tag, it.uploader)
                        == (self.relays.relay, draft.tag(), applying.uploader)
                };
                let ticket = applying.ticket.filter(|it| fits(it) && it.is_valid(&self.directory));
                let ticket = ticket.ok_or(Violation("the ticket is not valid"))?;
                let line = self.channels.home.as_ref().map_or(applying.index, |old| old.line);
                let home =
                    Home::new(draft.recalled(), ticket, applying.index, line, applying.custody);
                applying.stage = Stage::Committed(Box::new(draft), Box::new(home), None);
                applying.unsent = Some(Box::new(commit));
                // Each attempt since the last channel has used up an index.
                let first = self.channels.homes().map(|it| it.index + 1).max().unwrap_or(0);
                let is_splice = applying.fee.is_some();
                let failed = applying.index.saturating_sub(first) as usize;
                self.link.talk().application.await_answer(applying);
                self.ask_chain().reach_chain_ahead();
                // Once the relay has signed a splice, the phone cannot leave without another page.
                let may_lack_room = is_splice && !self.diary.has_ample_room();
                if failed.max(self.diary.unstored_channels()) < MAX_EARLY_COMMITS && !may_lack_room
                {
                    self.link.send_commit();
                }
            }
            // The funding cannot confirm before two towers have the channel's page.
            Stage::Committed(draft, home, _) if !self.diary.has_channel(&home) || lacks_coins => {
                applying.stage = Stage::Committed(draft, home, Some(answer.into()));
                self.link.talk().application.await_answer(applying);
            }
            Stage::Committed(draft, home, _) => {
                let (funded, tx) = draft.sign(answer)?;
                require(self.channels.next.is_none(), "a second channel")?;
                let mut home = Home { channel: funded.channel, ..*home };
                home.cover.on_update(&self.directory);
                self.link.say(&ToRelay::Open(Box::new(Open::Signed(tx.clone()))));
                let (fee, withdrawn) = (applying.fee.unwrap_or(0), applying.withdrawn);
                self.channels.await_funding(Next { home, tx, fee, withdrawn, confirmed: None });
                self.patience.restart();
                self.link.talk().on_channel_signed(applying.fee.is_some());
                self.ask_chain().expect_funding();
            }
        }
        Ok(())
    }

    /// A page has been stored, and the `Commit` or the relay's answer may have been waiting for it.
    pub fn sign_once_in_diary(&mut self) {
        let drafted = self.link.session().and_then(|it| it.application.drafted());
        if drafted.is_some_and(|(home, _)| self.diary.has_channel(home)) {
            self.link.send_commit();
        }
        let answer = self.link.session_mut().and_then(|it| it.application.take_early_answer());
        if let Some(Err(cause)) = answer.map(|answer| self.on_open(answer)) {
            self.flush_link().on_violation(cause);
        }
    }

    pub fn look_for_relays_coins(&mut self) {
        let at_ms = self.link.session().and_then(|it| it.application.look_at_ms());
        if !self.chain.is_asking() && at_ms.is_some_and(|it| self.effects.is_due(self.context, it))
        {
            let next_ms = self.context.now_ms() + self.directory.block_ms / 2;
            self.link.talk().application.look_again_at(next_ms);
            self.ask_chain().ask_chain(BTreeSet::new(), Vec::new(), true);
        }
    }

    pub fn on_relays_coins(&mut self, found: &[channel::Coin]) {
        if self.link.session().is_none_or(|it| it.application.unseen_coins().is_empty()) {
            return;
        }
        if self.link.talk().application.see_coins(found) < MAX_LOOKS_FOR_COINS {
            return self.sign_once_in_diary();
        }
        self.choose_relay().shun_relay("the chain lacks the coins that it offers");
        self.flush_link().redial();
    }

    pub fn on_open_refused(&mut self, reason: &str) {
        let now_ms = self.context.now_ms();
        let Some(applying) = self.link.talk().application.on_refusal(now_ms) else { return };
        // The relay keeps no record of a move until it has signed a channel.
        if applying.fee.is_none() {
            self.link.talk().announcement.start_again();
        }
        let goes_on = self.choose_relay().take_refusal(applying.fee.is_some(), reason);
        let printable = reason.chars().filter(|character| !character.is_control());
        let reason: String = printable.take(MAX_REFUSAL_CHARS).collect();
        if goes_on {
            let news = format!("the relay is not ready ({}), and is asked again", quoted(&reason));
            return self.effects.emit(Event::Delayed(news));
        }
        self.scan_coins().drop_opening();
        self.effects.emit(Event::OpenRefused(reason));
    }

    /// The phone sees the funding for itself, never on its relay's word (R12).
    pub fn follow_next(&mut self, facts: &Facts) {
        let Some(next) = self.channels.next.as_ref().filter(|next| next.confirmed.is_none()) else {
            return;
        };
        let (txid, inputs) = (next.tx.compute_txid(), next.inputs());
        let Some(spend) = inputs.iter().find_map(|input| facts.final_spend(input)) else { return };
        // Until then a reorg could still pay the withdrawal, so it may not be called cancelled.
        let may_win = next.withdrawn > 0 && is_commitment(&spend.tx);
        if may_win && facts.tip < spend.height + BURIED_BLOCKS {
            return;
        }
        if spend.txid() == txid {
            let change = self.change_of(next);
            self.funds.retain_coins(|own| !inputs.contains(&own.coin.outpoint));
            change.into_iter().for_each(|it| self.scan_coins().keep_coin(it));
            self.unburied.note_funding(self.channels.confirm_next(spend.height), spend.height);
            if self.channels.home.is_none() {
                self.channels.open_next();
                self.funds.take_opening();
                self.funds.want_channel(true);
                self.effects.emit(Event::Opened);
                self.yield_to_successor().close_if_superseded();
                if self.link.session().is_some_and(|session| session.application.has_missed_step())
                {
                    self.flush_link().redial();
                }
            }
            return;
        }
        let lost = self.channels.take_next().expect("it was just found");
        self.unburied.note_lost_funding(*lost, facts.tip);
        let is_spent =
            |coin: &Coin| matches!(facts.status(&coin.outpoint), Some(OutputStatus::Spent(_)));
        if self.funds.drop_opening_with(is_spent) {
            self.effects.emit(Event::OpenRefused("the wallet's coins have been spent".into()));
        }
        if self.channels.home.as_ref().is_some_and(Home::is_closed) {
            self.follow_close().set_home_aside();
        }
        self.flush_link().redial();
    }
}
