//! Salvaged pages whose diary has lost its heading.
//!
//! A page's key has only half of its diary's name. That finds it for a reader, who gives the whole
//! name. The diary's next page brings a ticket too, and the diary then has a heading again.

use serde::{Deserialize, Serialize};
use tallyfern_wire::codec;
use tallyfern_wire::diary::{DiaryName, DiaryPage};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::tower::Ticket;

use super::diaries::{Contents, Diary, bytes_of};
use super::{Archive, DiskState, Filed, Origin, keys};
use crate::store::{Result, Store};

/// Nobody can make a second key with the same half.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct HalfName(pub(super) [u8; 16]);

impl From<&DiaryName> for HalfName {
    fn from(name: &DiaryName) -> Self {
        Self(*name.0.first_chunk().expect("a name is longer"))
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Nameless {
    contents: Contents,
    page_bytes: u64,
}

impl<S: Store> Archive<S> {
    /// With or without a heading.
    pub fn diary_contents(&self, name: &DiaryName) -> Result<Option<Contents>> {
        match self.diary(name)? {
            Some(diary) => Ok(Some(diary.contents)),
            None => Ok(self.nameless(name.into())?.map(|it| it.contents)),
        }
    }

    fn nameless(&self, half: HalfName) -> Result<Option<Nameless>> {
        let row = self.staged.get(&keys::nameless_diary(half))?;
        Ok(row.map(|row| codec::decode(&row)).transpose()?)
    }

    pub(super) fn heading(&self, half: HalfName) -> Result<Option<(DiaryName, Ticket)>> {
        let first = self.diaries_in(keys::diaries_named(half)).next().transpose()?;
        Ok(first.map(|(name, diary)| (name, diary.ticket)))
    }

    pub(super) fn file_nameless(
        &mut self,
        directory: &Directory,
        half: HalfName,
        page: &DiaryPage,
    ) -> Result<Filed> {
        if let Some((name, ticket)) = self.heading(half)? {
            return self.file_page(directory, (&name, &ticket), (page, Origin::Unknown));
        }
        let Nameless { mut contents, page_bytes } = self.nameless(half)?.unwrap_or_default();
        if contents.pages.contains(page.id) {
            return Ok(Filed::Needless);
        }
        if self.disk != DiskState::Sound {
            return Ok(Filed::Full);
        }
        contents.keep_from = contents.keep_from.max(page.keep_from);
        contents.pages.insert(page.id);
        let nameless = Nameless { contents, page_bytes: page_bytes + bytes_of(page) };
        self.staged.put(keys::diary_page(half, page.id), codec::encode(page));
        self.staged.put(keys::nameless_diary(half), codec::encode(&nameless));
        Ok(Filed::Stored)
    }

    /// Gives this diary's nameless pages a heading, if it has any. They had room before the damage,
    /// so no quota is asked.
    pub(super) fn name_diary(
        &mut self,
        directory: &Directory,
        (name, ticket): (&DiaryName, &Ticket),
        proof: &DiaryPage,
    ) -> Result<Option<Diary>> {
        let nameless = self.nameless(name.into())?;
        let Some(Nameless { contents, page_bytes }) =
            nameless.filter(|_| proof.is_of(name) && ticket.is_valid(directory))
        else {
            return Ok(None);
        };
        let diary = Diary::new(*ticket, contents, page_bytes);
        self.staged.delete(keys::nameless_diary(name.into()));
        self.put_diary(name, None, &diary);
        Ok(Some(diary))
    }
}
