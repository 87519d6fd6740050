# Specifying the wire

**Problem.** Messages existed only as Rust types, and postcard has no names: a moved field or a variant in the middle changes the
protocol with no test noticing, since both ends are built from the same source.

**Samples.** Writing one by hand for each message would miss the next one added. `serde-reflection` walks the types instead, and
complains of an enum that was not sampled. Its own samples were tried first. A wrong width planted in the page passed, which showed that they leave
options and lists empty in a type that it has seen before: no update's changes were sampled at all. The test now fills the types itself.

**The page is the schema.** Generating the page's tables from the types would keep them right, but with `[u8; 32]` for every hash,
secret and key. They are written by hand, and the Python check parses them, decodes every sample, and compares field names, order and
values. After that fix, three planted mistakes in the page (a width, a type's length, a field's name) each failed it. It cannot notice a type that
is wider than the real one, or a hash that is called a secret.

**The second implementation** recomputes keys, the invoice, seals, envelopes, a funding, both commitments, splits, second stages and
both tower records with other libraries, and completes a handshake with a live relay. It matched at its first run. It was written after the
page and by its wording, but by the page's author, who had read the Rust: it shows that the page's formulas are right, and
not that a stranger would find them enough. No second client has made a payment.

**Already needed.** Between the page's draft and its first test, the protocol gained four messages, a field of the backup and a field of the
offer.
