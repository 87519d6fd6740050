# Sockets on Apple's systems, and pasted invoices

## Sockets

Both faults were shown on Linux, with a preloaded library that applies Apple's rule (`commands/apple.c`). Neither has run on an Apple device.

- **A segment size that is refused** failed the dial. Those systems start below the size that we ask for, so the error is ignored.
- **A socket that was taken back** stays readable, and each read fails. The reader took every error for "nothing yet", and spun on
  the binding's only thread. A dialler now gives such a socket up and binds anew at the next dial. Its connections end at their next turn.
  A wake-up for each of them would be prompter, but would cost every connection a registration in every turn.
  A listener keeps its port, and yields between failed reads.

## Pasted text

An invoice in a sentence was refused, as all spaces were squeezed out before it was read. Cutting at the first space would break
invoices that a mail client has wrapped. So the checksum says where the code ends: it is tried at each gap, and only spaces are crossed.

What follows a request's query has no checksum. An amount may be followed by punctuation and words, but never by digits. A memo in a
request that stands alone may have plain spaces, as before, so `…memo=tea thanks` at the very start of a text is still read whole.
Within a sentence a space ends the memo, and a line break in it is refused, since it may be a wrap or the next sentence.

One assertion went with the old rule: `bitcoin:` before a good invoice was refused. It cannot be told from `Invoice:`, and the invoice is signed.
