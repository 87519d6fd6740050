//! A diary's pages and dockets, as a restored wallet gets them from its towers.

use tallyfern_wire::codec;
use tallyfern_wire::diary::{DiaryKey, DiaryPage, Excerpt};

use super::spoiled;
use crate::dice::Dice;
use crate::plot::opening;
use crate::world::{PHONES, Payload, Who, World};

/// A restore that no damage upsets takes fewer.
const MAX_PACKETS: usize = 2000;

/// Damaged on their way, or inside their seals and signatures.
pub fn pages(dice: &mut Dice) -> Option<()> {
    let (phone, is_inside) = (dice.below(PHONES - 1), !dice.one_in(4));
    let diaries = ["diary", "dockets"].map(|kind| {
        let root = Who::Phone(phone).seed().derive(kind, &[]);
        (DiaryKey::new(root.derive("key", &[])), root.derive("pages", &[]))
    });
    let (mut world, mut has_read) = (World::start(opening(), Who::all().collect()), false);
    world.restore_from_words(phone);
    for _ in 0..8 {
        for _ in 0..MAX_PACKETS {
            let Some(mut packet) = world.network.queue.pop_front() else { break };
            if let (Who::Tower(_), Who::Phone(_)) = (packet.route.from, packet.route.to)
                && let Payload::Frame(frame) = &mut packet.payload
                && let Ok(mut excerpt) = codec::decode::<Excerpt>(frame)
                && !excerpt.pages.is_empty()
            {
                // Every tower has the same damage.
                let dice = &mut Dice(dice.0);
                let at = dice.below(excerpt.pages.len());
                let page = &mut excerpt.pages[at];
                let (nonce, sealed) = page.sealed.split_first_chunk().unwrap();
                let (key, sealing, plain) = (diaries.iter())
                    .find_map(|(key, it)| Some((key, it, it.open(*nonce, &[], sealed)?)))
                    .expect("these are the diaries' keys");
                let mut damaged = spoiled(codec_part(&plain), dice);
                damaged.resize(plain.len(), 0);
                let sealed = [nonce, &sealing.seal(*nonce, &[], damaged)[..]].concat();
                *page = DiaryPage::new(key, page.id, page.keep_from, sealed);
                *frame =
                    if is_inside { codec::encode(&excerpt) } else { spoiled(&frame[..], dice) };
                has_read = true;
            }
            world.deliver(packet);
        }
        world.tick(250);
    }
    assert!(has_read, "no page was read");
    world.wallets[phone].channel().map(drop)
}

/// Without the padding.
fn codec_part(plain: &[u8]) -> &[u8] {
    &plain[..plain.iter().rposition(|&it| it != 0).map_or(0, |last| last + 1)]
}
