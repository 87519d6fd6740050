//! Makes the test vectors of `docs/reference/wire.md` again, and compares them with the published ones.

mod messages;
pub(crate) mod story;

use std::fs;
use std::path::{Path, PathBuf};

fn doc(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/reference").join(name)
}

fn assert_published(name: &str, made: &str) {
    // Off, as the test could then never fail. It rewrites the published vectors: set it once after
    // a deliberate change of format. The gain was not measured (journal 152).
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        fs::write(doc(name), made).unwrap();
    }
    let published = fs::read_to_string(doc(name)).unwrap();
    let change = made.lines().find(|line| !published.contains(line));
    assert!(
        made.lines().eq(published.lines()),
        "the wire protocol has changed: {change:?}\nDescribe that in wire.md, then run \
         `UPDATE_VECTORS=1 cargo test -p tallyfern-wallet vectors && .ci/bindings`."
    );
}
