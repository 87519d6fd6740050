//! The copy of a deployment's plan that each host keeps and cannot read. Any backup of
//! `deployment.toml` opens it, however old.

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tallyfern_wire::codec;
use tallyfern_wire::crypto::{Nonce, Secret};

const VERSION: u8 = 1;

/// The texts of two files.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlanCopy {
    pub deployment: String,
    pub signed_directory: String,
}

impl PlanCopy {
    pub fn seal(&self, secret: &Secret) -> String {
        let nonce: Nonce = rand::random();
        let sealed = key(secret).seal(nonce, &[], codec::encode(self));
        hex::encode([&[VERSION][..], &nonce, &sealed].concat()) + "\n"
    }

    pub fn open(text: &str, secret: &Secret) -> anyhow::Result<Self> {
        const UNREADABLE: &str = "it is damaged, or of another network";
        let bytes = hex::decode(text.trim()).context(UNREADABLE)?;
        let (version, rest) = bytes.split_first().context(UNREADABLE)?;
        ensure!(*version == VERSION, "it has version {version}, and this release reads {VERSION}");
        let plain = rest.split_first_chunk().and_then(|it| key(secret).open(*it.0, &[], it.1));
        Ok(codec::decode(&plain.context(UNREADABLE)?)?)
    }
}

fn key(secret: &Secret) -> Secret {
    secret.derive("deployment's copy", &[])
}
