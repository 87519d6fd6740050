//! Whether this file may still act for its words (R8).

use tallyfern_wire::crypto::Secret;

use crate::parts::stored::Stored;
use crate::records::custody::{HandoverError, Heir, ReadOnly, Role};
use crate::records::mark::{Mark, Marks};

pub(crate) type Ownership = Stored<OwnershipRecord>;

pub(crate) struct OwnershipRecord {
    pub role: Role,
    pub marks: Marks,
    /// The keystore does not match. That is not written, as the right keystore may come back.
    pub is_disowned: bool,
}

impl Ownership {
    pub fn read_only(&self) -> Option<ReadOnly> {
        match self.role {
            // What is proved of a file holds for its copies too.
            Role::Outdated => Some(ReadOnly::Outdated),
            Role::HandedOver(_) => Some(ReadOnly::HandedOver),
            _ if self.is_disowned => Some(ReadOnly::Copy),
            Role::Writer | Role::Giving(_) => None,
            Role::Awaiting(_) => Some(ReadOnly::Awaiting),
            Role::Superseded => Some(ReadOnly::Superseded),
        }
    }

    pub fn check_writer(&self) -> Result<(), ReadOnly> {
        self.read_only().map_or(Ok(()), Err)
    }

    /// Whether it neither talks to anyone nor changes.
    pub fn is_inert(&self) -> bool {
        self.read_only().is_some_and(|cause| cause != ReadOnly::Superseded)
    }

    pub fn awaited_seed(&self) -> Result<Secret, HandoverError> {
        match self.role {
            Role::Awaiting(_) if self.is_disowned => Err(ReadOnly::Copy.into()),
            Role::Awaiting(seed) => Ok(seed),
            _ => Err(HandoverError::NotAwaiting),
        }
    }

    pub fn named_heir(&self) -> Option<Heir> {
        if let Role::Giving(heir) = self.role { Some(heir) } else { None }
    }

    pub fn check_mark(&mut self, kept: Option<Mark>) {
        let marks = self.marks;
        match marks.matching(kept) {
            _ if marks.has_rolled() && marks.fresh == kept => {}
            // The next turn finishes the keystore's write before anything is sent.
            Some(marks) => self.edit().marks = marks,
            None => self.disown(Marks { old: None, fresh: kept }),
        }
    }

    pub fn take_role(&mut self, role: Role) {
        self.edit().role = role;
    }

    /// `marks` serve if the user takes the file over.
    pub fn disown(&mut self, marks: Marks) {
        let record = self.edit();
        (record.marks, record.is_disowned) = (marks, true);
    }

    pub fn own(&mut self) {
        self.edit().is_disowned = false;
    }

    pub fn roll_mark(&mut self, mark: Mark) {
        self.edit().marks = Marks { old: self.marks.fresh, fresh: Some(mark) };
    }

    /// Until its second write, a file matches any empty keystore.
    pub fn write_again_until_rolled(&mut self) {
        if !self.marks.has_rolled() {
            self.edit();
        }
    }
}
