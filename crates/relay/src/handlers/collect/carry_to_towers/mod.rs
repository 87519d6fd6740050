//! Carrying phones' questions and envelopes to their towers, and opening gated reveals.

mod bulletins;
mod dockets;
mod pages;

use tallyfern_channel::{Violation, require};
use tallyfern_wire::diary::DiaryName;
use tallyfern_wire::directory::MAX_GROUP_TOWERS;
use tallyfern_wire::envelope::{Finding, GatedReveal, MAX_ENVELOPE_BYTES};
use tallyfern_wire::phone::{Question, ToPhone, Upload};
use tallyfern_wire::tower::{FromTower, RequestId, Ticket, ToTower};
use tallyfern_wire::{ConnectionId, GroupId, TowerId, codec};

use crate::borrows::CarryToTowersHandler;
use crate::effects::Timer;
use crate::parts::channels::Party;
use crate::parts::towers::{Answered, Cargo, Haste, PaidFrom};
use crate::timing::{GREETING_WAIT_MS, TOWER_LAG_MS, TOWER_REQUEST_MS};

/// What a tower may store for an envelope beyond its body.
pub(super) const SHELVING_BYTES: u64 = 256;

impl CarryToTowersHandler<'_> {
    /// Tells whether a quorum may answer.
    pub fn ask_towers(&mut self, connection: ConnectionId, question: Question) -> bool {
        let Question { request, group, challenge, reserve } = question;
        self.renew_grants(connection, None);
        let mut choices = [(request, group)].into_iter().chain(reserve);
        // A claim goes to the group that has given the height.
        let is_for_claim = choices.clone().any(|(_, group)| !self.is_down(group, true));
        let Some((request, group)) = choices.find(|&it| {
            !(self.turn_down(connection, it, is_for_claim)
                || Some(it) != reserve && reserve.is_some() && self.pass_over(connection, it))
        }) else {
            return false;
        };
        self.introduce_towers(connection, group);
        self.forward(
            (connection, request),
            group,
            (None, Haste::Now),
            |request, Ticket { tag, uploader, .. }, _| ToTower::Ask {
                request,
                tag,
                uploader,
                challenge,
            },
        )
    }

    /// A phone can use a group only with a directory that has its towers. So that cannot wait, and goes
    /// ahead of their answers.
    fn introduce_towers(&mut self, connection: ConnectionId, group: GroupId) {
        let (session, memberships) =
            (&mut self.sessions[&connection], self.towers.memberships_mut());
        memberships.follow(&self.settings.directory);
        if memberships.has_changed_since(group, session.directory()) {
            session.tell_directory(self.settings);
        }
    }

    fn renew_grants(&mut self, connection: ConnectionId, diary: Option<DiaryName>) {
        if let Some(tag) = self.sessions[&connection].tag() {
            self.grant_room().grant_room(tag, diary);
        }
    }

    fn is_down(&self, group: GroupId, is_for_claim: bool) -> bool {
        let directory = &self.settings.directory;
        let needed =
            if is_for_claim { directory.claim_quorum(group) } else { directory.quorum(group) };
        self.towers.lacks(needed, group, directory, self.context.now_ms)
    }

    /// Tells the phone if the group is down, so that it need not wait.
    fn turn_down(
        &mut self,
        connection: ConnectionId,
        (request, group): (u32, GroupId),
        is_for_claim: bool,
    ) -> bool {
        let (directory, now_ms) = (&self.settings.directory, self.context.now_ms);
        let tag = self.sessions[&connection].tag().filter(|_| is_for_claim);
        let is_down = self.is_down(group, is_for_claim)
            || tag.is_some_and(|it| self.towers.is_second_quicker((it, group), directory, now_ms));
        if is_down {
            self.sessions[&connection].tell(&ToPhone::Unreached(request));
        }
        is_down
    }

    /// Tells the phone if its second group has far less to do. A claim is not turned away for that,
    /// which would cost it a round trip.
    fn pass_over(&mut self, connection: ConnectionId, (request, group): (u32, GroupId)) -> bool {
        let (directory, now_ms) = (&self.settings.directory, self.context.now_ms);
        let tag = self.sessions[&connection].tag();
        let is_busy =
            tag.is_some_and(|it| self.towers.is_second_freer((it, group), directory, now_ms));
        if is_busy {
            self.sessions[&connection].tell(&ToPhone::Unreached(request));
        }
        is_busy
    }

    /// A welcome with no height would make its phone ask again, so it waits for towers that have said
    /// that they have a backlog. Tells whether it does.
    pub fn put_welcome_off(&mut self, connection: ConnectionId) -> bool {
        let (directory, now_ms) = (&self.settings.directory, self.context.now_ms);
        let asked = self.towers.awaited_by(connection);
        let waits = asked.and_then(|it| self.towers.backlog_ms(it.0, directory, now_ms)) > Some(0);
        if waits {
            self.effects.is_due(now_ms + GREETING_WAIT_MS, Timer::Session(connection));
            if let Some(notice) = self.sessions[&connection].presence_mut().ask_for_patience(now_ms)
            {
                self.effects.send_at_once(connection, codec::encode(&notice));
            }
        }
        waits
    }

    /// Ahead of the phone's next claim, which would otherwise be turned away, and lose a round trip.
    pub fn warn_of_stalled_group(&mut self, connection: ConnectionId) {
        let (directory, now_ms) = (&self.settings.directory, self.context.now_ms);
        let session = &mut self.sessions[&connection];
        if let Some((tag, group)) = session.tag().zip(session.presence().tower_group())
            && self.towers.is_second_quicker((tag, group), directory, now_ms)
        {
            session.presence_mut().set_tower_group(None);
            session.pass_on(&ToPhone::Stalled(group));
        }
    }

    pub fn turn_stalled_claims_away(&mut self) {
        let directory = &self.settings.directory;
        for (connection, request) in self.towers.take_stalled_claims(directory, self.context.now_ms)
        {
            self.sessions
                .touch(connection)
                .into_iter()
                .for_each(|it| it.tell(&ToPhone::Unreached(request)));
        }
    }

    pub fn upload(&mut self, connection: ConnectionId, upload: Upload) -> Result<(), Violation> {
        let Upload { request, group, envelope, reveal } = upload;
        self.renew_grants(connection, None);
        if self.turn_down(connection, (request, group), reveal.is_some()) {
            return Ok(());
        }
        let fits =
            envelope.keys.len() <= MAX_GROUP_TOWERS && envelope.body.len() <= MAX_ENVELOPE_BYTES;
        require(fits, "an envelope does not fit")?;
        self.introduce_towers(connection, group);
        // The phone's directory may be earlier or later than this relay's.
        let has_keys = envelope.keys.len() == self.settings.directory.group(group).count();
        let paid = has_keys.then(|| self.pay_for_envelope(connection, envelope.body.len()));
        let Some(source) = paid.flatten() else {
            self.sessions[&connection].tell(&ToPhone::Unreached(request));
            return Ok(());
        };
        let haste = if reveal.is_some() { Haste::Now } else { Haste::Soon };
        self.time_upload(connection, RequestId { session: connection.0, number: request }, group);
        self.forward((connection, request), group, (reveal, haste), |request, ticket, place| {
            ToTower::Upload {
                request,
                ticket: Box::new(ticket),
                key: envelope.keys[place],
                body: envelope.body.clone(),
                is_earned: source == PaidFrom::Earned,
            }
        });
        Ok(())
    }

    fn time_upload(&mut self, connection: ConnectionId, request: RequestId, group: GroupId) {
        let to = (group, self.settings.directory.quorum(group));
        self.gauges.stopwatches_mut().on_upload((connection, request), to, self.context.now_ms);
    }

    /// A channel has no records before it is funded.
    fn pay_for_envelope(&mut self, connection: ConnectionId, bytes: usize) -> Option<PaidFrom> {
        let tag = self.sessions[&connection].tag();
        // With no channel, nothing is forwarded.
        let Some((tag, record)) = tag.and_then(|tag| Some((tag, self.channels.get(&tag)?))) else {
            return Some(PaidFrom::Credit);
        };
        record.funding().is_none_or(|funding| funding.is_in_a_block()).then_some(())?;
        let bytes = bytes as u64 + SHELVING_BYTES;
        self.towers.allowances_mut().take(
            (tag, Cargo::Records),
            &record.channel,
            bytes,
            self.context.now_ms,
        )
    }

    fn forward(
        &mut self,
        (connection, number): (ConnectionId, u32),
        group: GroupId,
        (reveal, haste): (Option<GatedReveal>, Haste),
        message: impl Fn(RequestId, Ticket, usize) -> ToTower,
    ) -> bool {
        let record = self.sessions[&connection].tag().and_then(|tag| self.channels.get(&tag));
        let Some(Party::Phone { ticket, .. }) = record.map(|record| record.party) else {
            return false;
        };
        self.sessions[&connection].presence_mut().set_tower_group(Some(group));
        let (id, directory) =
            (RequestId { session: connection.0, number }, &self.settings.directory);
        let reached = self.towers.ask(
            (connection, number),
            (ticket, group),
            reveal,
            (|place| message(id, ticket, place), haste),
            directory,
            self.context.now_ms,
        );
        if reached > 0 {
            self.effects.is_due(
                self.context.now_ms + TOWER_REQUEST_MS,
                Timer::TowerRequest(connection, number),
            );
        }
        reached > 0 && reached >= directory.quorum(group)
    }

    pub fn on_tower_answer(&mut self, tower: TowerId, answer: FromTower) {
        let asker = ConnectionId(answer.request.session & !pages::PAGE_SESSION);
        self.gauges.stopwatches_mut().on_tower_answer((asker, answer.request), self.context.now_ms);
        let is_good = answer.attestation.finding == Finding::Good;
        if self.towers.bulletins_mut().on_answer(answer.request, is_good)
            || self.on_page_answer(answer.request, tower, answer.attestation)
            || self.on_docket_answer(answer.request, tower, answer.attestation)
        {
            return;
        }
        let emptied = self.rollback.groups_emptied();
        self.towers.check_sample(
            tower,
            &answer,
            &self.settings.directory,
            self.chain.height(),
            &emptied,
        );
        let FromTower { request: RequestId { session, number }, attestation, .. } = answer;
        let Some(Answered { tag, group, has_quorum, is_over, is_open_claim, preimages }) =
            self.towers.on_answer(tower, answer, &self.settings.directory, self.context.now_ms)
        else {
            return;
        };
        if is_open_claim {
            // Rounded, so that many claims share a look.
            let at_ms = (self.context.now_ms + TOWER_LAG_MS).next_multiple_of(TOWER_LAG_MS / 8);
            self.effects.is_due(at_ms, Timer::TowerLags);
        }
        if attestation.finding == Finding::Good {
            self.rollback.note_keeping(group, attestation.height.max(self.chain.height()));
        }
        let connection = ConnectionId(session);
        if let Some(session) = self.sessions.get_mut(&connection) {
            session.pass_on(&ToPhone::Attestation { request: number, tower, attestation });
            if let Some((ref preimages, key)) = preimages {
                session.dockets_mut().on_reveal((number, key), preimages);
            }
            if has_quorum {
                session.presence_mut().on_towers_answered();
            }
            if is_over {
                session.greet_now();
            }
            // An acknowledgement is of no use without its quorum, so they travel together.
            if is_over || attestation.finding != Finding::Good {
                self.sessions.touch(connection);
            }
        }
        preimages.inspect(|(preimages, _)| self.take_reveal().on_reveal(tag, preimages));
    }
}
