//! Answering askers: what is stored, and what is attested (R13, R14, R15).

use std::collections::VecDeque;
use std::sync::Arc;

use quick_cache::unsync::Cache;
use tallyfern_net::ConnectionId;
use tallyfern_wire::crypto::DhKey;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::envelope::{Finding, PairKey, Record, RecordKind, Subject};
use tallyfern_wire::tower::{FromTower, RequestId, Ticket, ToTower};
use tallyfern_wire::{Height, StateNumber};

use crate::archive::{Archive, CACHED_CHANNELS, DiskState, Filed, ShelfName};
use crate::store::{Result, Store};

/// Uploads that wait for the disk. Past this, the tower takes no more input for now.
const MAX_WAITING: usize = 16_384;

pub(crate) struct Desk {
    directory: Arc<Directory>,
    link_key: DhKey,
    pair_keys: Cache<ShelfName, PairKey>,
    /// Each with the archive's mark at its arrival.
    waiting: VecDeque<(u64, Reply)>,
    /// Whether the tower has all that its mates had. Until then its disk may be an old one.
    pub is_refilled: bool,
    pub answers: Vec<(ConnectionId, FromTower)>,
    /// Penalty records that came after the funding spend and found no room.
    pub homeless: Vec<(ShelfName, Record)>,
}

/// All that is known of an answer before the chain has its say.
struct Reply {
    connection: ConnectionId,
    request: RequestId,
    name: ShelfName,
    pair_key: PairKey,
    subject: Subject,
    is_upload: bool,
    refusal: Option<Finding>,
    claim_deadline: Option<Height>,
    latest: Option<StateNumber>,
}

impl Desk {
    pub fn new(directory: Arc<Directory>, link_key: DhKey) -> Self {
        Self {
            directory,
            link_key,
            pair_keys: Cache::new(CACHED_CHANNELS),
            waiting: VecDeque::new(),
            is_refilled: false,
            answers: Vec::new(),
            homeless: Vec::new(),
        }
    }

    pub fn is_congested(&self) -> bool {
        self.waiting.len() >= MAX_WAITING
    }

    pub fn handle<S: Store>(
        &mut self,
        archive: &mut Archive<S>,
        fresh: bool,
        connection: ConnectionId,
        message: ToTower,
    ) -> Result<()> {
        let (request, name, subject) = match &message {
            ToTower::Ask { request, tag, uploader, challenge, .. } => {
                let name = ShelfName { tag: *tag, uploader: *uploader };
                (*request, name, Subject::of_challenge(challenge))
            }
            ToTower::Upload { request, ticket, body, .. } => {
                let name = ShelfName { tag: ticket.tag, uploader: ticket.uploader };
                (*request, name, Subject::of_body(body))
            }
        };
        let (pair_key, refusal) = self.pair_key(&name);
        let (is_upload, claim_deadline) = (matches!(message, ToTower::Upload { .. }), None);
        let mut reply = Reply {
            connection,
            request,
            name,
            pair_key,
            subject,
            is_upload,
            refusal,
            claim_deadline,
            latest: None,
        };
        if let ToTower::Ask { latest: true, .. } = message {
            reply.latest = archive.latest_state(&name)?.filter(|_| self.is_refilled);
            reply.refusal = refusal.or(reply.latest.is_none().then_some(Finding::Behind));
        }
        if let ToTower::Upload { ticket, key, body, .. } = message {
            reply.refusal = match pair_key.open(&subject, &key, &body) {
                Some(records) if self.is_admitted(archive, &name, &ticket)? => {
                    self.store(archive, fresh, &ticket, records, &mut reply)?
                }
                _ => Some(Finding::Denied),
            };
            // A repeated record waits too, as its first copy may not be durable yet.
            let is_kept = !matches!(reply.refusal, Some(Finding::Full | Finding::Denied));
            if is_kept && !archive.is_durable(archive.mark()) {
                self.waiting.push_back((archive.mark(), reply));
                return Ok(());
            }
        }
        self.answer(archive, fresh, &reply)
    }

    /// Answers the uploads whose wait is over.
    pub fn release<S: Store>(&mut self, archive: &mut Archive<S>, fresh: bool) -> Result<()> {
        let failed = archive.disk == DiskState::Failed;
        while let Some((_, mut reply)) =
            self.waiting.pop_front_if(|(mark, _)| failed || archive.is_durable(*mark))
        {
            reply.refusal = failed.then_some(Finding::Full).or(reply.refusal);
            self.answer(archive, fresh, &reply)?;
        }
        Ok(())
    }

    /// For an uploader's key that is no key, one that nobody else has, so that a relay hears back.
    fn pair_key(&mut self, name: &ShelfName) -> (PairKey, Option<Finding>) {
        if let Some(&key) = self.pair_keys.get(name) {
            return (key, None);
        }
        let agree = |other| PairKey::new(&self.link_key, other, &name.tag);
        let Some(key) = agree(&name.uploader) else {
            return (agree(&self.link_key.public()).expect("a proper key"), Some(Finding::Denied));
        };
        self.pair_keys.insert(*name, key);
        (key, None)
    }

    /// A shelf is made only for a valid ticket, so its ticket is never checked again.
    fn is_admitted<S: Store>(
        &self,
        archive: &mut Archive<S>,
        name: &ShelfName,
        ticket: &Ticket,
    ) -> Result<bool> {
        Ok(archive.shelf(name)?.is_some() || ticket.is_valid(&self.directory))
    }

    /// Penalty records are stored whatever the chain says. Claim records are stored only if they
    /// are sure to be in time, since one that cannot win would only give the preimages away.
    fn store<S: Store>(
        &mut self,
        archive: &mut Archive<S>,
        fresh: bool,
        ticket: &Ticket,
        mut records: Vec<Record>,
        reply: &mut Reply,
    ) -> Result<Option<Finding>> {
        let deadline = |record: &Record| match record.kind {
            RecordKind::Penalty => None,
            RecordKind::Claim { deadline } => Some(deadline),
        };
        let claims: Vec<_> = records.extract_if(.., |it| deadline(it).is_some()).collect();
        reply.claim_deadline = claims.iter().filter_map(deadline).min();
        let mut filed = archive.file(&reply.name, ticket.relay, &records)?;
        let finding = judge(archive, fresh, reply)?;
        if filed == Filed::Full && finding == Finding::Spent {
            self.homeless.extend(records.into_iter().map(|record| (reply.name, record)));
        }
        if filed <= Filed::Stored && !claims.is_empty() {
            if finding != Finding::Good {
                return Ok(Some(finding));
            }
            filed = archive.file(&reply.name, ticket.relay, &claims)?;
        }
        Ok(match filed {
            Filed::Refused => Some(Finding::Denied),
            Filed::Full => Some(Finding::Full),
            Filed::Needless | Filed::Stored => None,
        })
    }

    /// Judges by the chain as it is now: a block may have come while the records were written.
    fn answer<S: Store>(
        &mut self,
        archive: &mut Archive<S>,
        fresh: bool,
        reply: &Reply,
    ) -> Result<()> {
        let finding = match (reply.refusal, judge(archive, fresh, reply)?) {
            (None, finding) | (Some(Finding::Behind), finding @ Finding::Spent) => finding,
            (Some(refusal), _) => refusal,
        };
        let Reply { request, pair_key, subject, .. } = *reply;
        let latest = reply.latest.filter(|_| finding == Finding::Good);
        let attestation =
            pair_key.attest_latest(&subject, archive.totals.cursor.height, finding, latest);
        let share = (reply.is_upload && finding == Finding::Good).then(|| pair_key.share(&subject));
        self.answers.push((reply.connection, FromTower { request, attestation, share }));
        Ok(())
    }
}

fn judge<S: Store>(archive: &mut Archive<S>, fresh: bool, reply: &Reply) -> Result<Finding> {
    let height = archive.totals.cursor.height;
    Ok(if archive.spent(&reply.name.tag)?.is_some() {
        Finding::Spent
    } else if !fresh {
        Finding::Behind
    } else if reply.claim_deadline.is_some_and(|deadline| height >= deadline) {
        Finding::Late
    } else {
        Finding::Good
    })
}
