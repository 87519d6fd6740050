//! Answering those who write and read diaries. The chain has no say in it.

use std::collections::VecDeque;
use std::sync::Arc;

use curve25519_dalek::edwards::CompressedEdwardsY;
use quick_cache::unsync::Cache;
use tallyfern_net::ConnectionId;
use tallyfern_wire::RelayId;
use tallyfern_wire::bulletin::is_bulletin;
use tallyfern_wire::crypto::{DhKey, DhPublic};
use tallyfern_wire::diary::{
    DiaryName, DiaryRequest, Excerpt, MAX_HELD_RUNS, MAX_READ_BYTES, PageUpload, Room, pair_key,
    reading_digest,
};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::envelope::{Finding, PairKey, Subject};
use tallyfern_wire::tower::{FromTower, RequestId, Ticket};

use crate::archive::{Archive, CACHED_CHANNELS, Carrier, DiskState, Filed, Origin};
use crate::store::{Result, Store};

pub(crate) struct DiaryDesk {
    directory: Arc<Directory>,
    link_key: DhKey,
    /// Its heirs may have finished copying.
    is_retiring: bool,
    pair_keys: Cache<DiaryName, PairKey>,
    /// Pages on their way to the disk, each with the archive's mark at its arrival.
    waiting: VecDeque<(u64, Reply)>,
    answers: Vec<(ConnectionId, FromTower)>,
    excerpts: Vec<(ConnectionId, Excerpt)>,
}

struct Reply {
    connection: ConnectionId,
    request: RequestId,
    pair_key: PairKey,
    subject: Subject,
    room: Room,
}

impl DiaryDesk {
    pub fn new(directory: Arc<Directory>, link_key: DhKey, is_retiring: bool) -> Self {
        let (waiting, answers, excerpts) = Default::default();
        let pair_keys = Cache::new(CACHED_CHANNELS);
        Self { directory, link_key, is_retiring, pair_keys, waiting, answers, excerpts }
    }

    pub fn set_directory(&mut self, directory: Arc<Directory>) {
        self.directory = directory;
    }

    /// Tells whether this asker may ask such a thing.
    pub fn handle<S: Store>(
        &mut self,
        archive: &mut Archive<S>,
        (connection, relay): (ConnectionId, Option<RelayId>),
        request: &DiaryRequest,
    ) -> Result<bool> {
        match *request {
            DiaryRequest::Write { request, ticket, is_earned, ref upload } => {
                // A relay passes on any key that its phone names.
                let Some(pair_key) = self.pair_key(&upload.diary) else { return Ok(true) };
                let subject = upload.page.subject();
                let is_marked = upload.is_marked_for(&pair_key, &subject);
                let origin = if is_marked { Origin::Writer } else { Origin::Unknown };
                let is_earned = is_earned && relay == Some(ticket.relay);
                let filed = self.file(archive, (&ticket, is_earned), upload, origin)?;
                let room = archive.diary_room(&upload.diary, ticket.relay)?;
                let reply = Reply { connection, request, pair_key, subject, room };
                match filed {
                    Filed::Full => self.answer(archive, &reply, Finding::Full),
                    Filed::Refused => self.answer(archive, &reply, Finding::Denied),
                    // A repeat waits too, as its first copy may not be durable yet.
                    Filed::Needless | Filed::Stored => {
                        self.waiting.push_back((archive.mark(), reply))
                    }
                }
            }
            DiaryRequest::Read { diary: key, proof, ref wanted, most_bytes } => {
                if relay.is_some()
                    || wanted.held.run_count() > MAX_HELD_RUNS
                    || !key.verifies(reading_digest(&self.link_key.public()), &proof)
                {
                    return Ok(false);
                }
                let mut budget_bytes = most_bytes.min(MAX_READ_BYTES).into();
                let read = |contents| archive.excerpt((&key, &contents), wanted, &mut budget_bytes);
                let excerpt = archive.diary_contents(&key)?.map(read).transpose()?;
                self.excerpts.push((connection, excerpt.unwrap_or_default()));
            }
        }
        Ok(true)
    }

    fn file<S: Store>(
        &self,
        archive: &mut Archive<S>,
        (ticket, is_earned): (&Ticket, bool),
        upload @ PageUpload { diary, page, .. }: &PageUpload,
        origin: Origin,
    ) -> Result<Filed> {
        if !is_earned && !ticket.is_valid(&self.directory) {
            return Ok(Filed::Refused);
        }
        if self.is_retiring {
            return Ok(Filed::Full);
        }
        let carrier = if is_earned { Carrier::TicketsRelay } else { Carrier::Anybody };
        let origin = if is_earned && is_bulletin(upload) { Origin::Bulletin } else { origin };
        archive.file_page_from(&self.directory, (diary, ticket), (page, origin), carrier)
    }

    fn pair_key(&mut self, diary: &DiaryName) -> Option<PairKey> {
        let agree =
            || writers_key(diary).and_then(|it| pair_key(&self.link_key, &it, diary)).ok_or(());
        self.pair_keys.get_or_insert_with(diary, agree).ok()?.copied()
    }

    /// Answers the pages whose wait is over.
    pub fn release<S: Store>(&mut self, archive: &Archive<S>) {
        let failed = archive.disk == DiskState::Failed;
        while let Some((_, reply)) =
            self.waiting.pop_front_if(|(mark, _)| failed || archive.is_durable(*mark))
        {
            self.answer(archive, &reply, if failed { Finding::Full } else { Finding::Good });
        }
    }

    fn answer<S: Store>(&mut self, archive: &Archive<S>, reply: &Reply, finding: Finding) {
        let Reply { connection, request, pair_key, subject, room } = *reply;
        let height = archive.totals.cursor.height;
        let attestation = pair_key.attest(&subject, height, finding, room.to_count());
        self.answers.push((connection, FromTower { request, attestation, share: None }));
    }

    pub fn waiting_count(&self) -> usize {
        self.waiting.len()
    }

    pub fn take_answers(&mut self) -> Vec<(ConnectionId, FromTower)> {
        std::mem::take(&mut self.answers)
    }

    pub fn take_excerpts(&mut self) -> Vec<(ConnectionId, Excerpt)> {
        std::mem::take(&mut self.excerpts)
    }
}

/// `None` if the name is off the curve.
fn writers_key(diary: &DiaryName) -> Option<DhPublic> {
    Some(DhPublic(CompressedEdwardsY(diary.0).decompress()?.to_montgomery().to_bytes()))
}
