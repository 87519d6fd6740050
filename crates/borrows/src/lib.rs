//! Which parts of a state machine each of its steps may change. The relay and the wallet each list
//! their handlers and queries in `borrows/table.rs`, and these macros enforce the list.
//!
//! An entry becomes a struct of references, with one field for each part that the entry names:
//!
//! | the entry says | the field is | so the handler can |
//! | --- | --- | --- |
//! | `changes mail` | `&mut Mailboxes` | call any of its methods |
//! | `lends mail` | `Lent<Mailboxes>` | read it, and call handlers that change it |
//! | `reads mail` | `&Mailboxes` | read it |
//! | `calls keep_books` | a method, `self.keep_books()` | call that handler |
//!
//! All can read `settings` and `context`, and every handler can add to `effects`.
//!
//! A caller must have every part that its callees have, and the compiler names any that it lacks.
//! An entry can call only entries above it, so no call between handlers can come back round.
//! For the root to call one as `parts.keep_books()`, add `keep_books!(pub)` to `impl Parts` at the table's end.
//!
//! The calling crate defines `config::Settings`, `context::Context`, `effects::Effects`, and a macro
//! `part!` that gives the type of each part.

// `crate` in a macro here means the calling crate.
#![allow(clippy::crate_in_macro_def)]

pub mod shape;

/// Defines `Lent` and `Lend` in the calling module, so that nothing outside it can open a `Lent`.
#[macro_export]
macro_rules! lent_parts {
    () => {
        /// A part that a handler holds only for the handlers that it calls.
        pub(crate) struct Lent<'a, Part>(&'a mut Part);

        impl<Part> std::ops::Deref for Lent<'_, Part> {
            type Target = Part;

            fn deref(&self) -> &Part {
                self.0
            }
        }

        /// It is private, so a `Lent` becomes a `&mut` only in a callee. A test keeps callers out of
        /// their callees' fields.
        trait Lend<Part> {
            fn lend_on(&mut self) -> &mut Part;
        }

        impl<Part> Lend<Part> for Part {
            fn lend_on(&mut self) -> &mut Part {
                self
            }
        }

        impl<Part> Lend<Part> for &mut Part {
            fn lend_on(&mut self) -> &mut Part {
                self
            }
        }

        impl<Part> Lend<Part> for Lent<'_, Part> {
            fn lend_on(&mut self) -> &mut Part {
                self.0
            }
        }
    };
}

/// Defines the struct, and a macro `$name!` that gives a caller the method `$name()`.
#[macro_export]
macro_rules! handler {
    (
        $name:ident: $Handler:ident;
        $(changes $($changed:ident),+;)?
        $(lends $($lent:ident),+;)?
        $(reads $($read:ident),+;)?
        $(calls $($callee:ident),+;)?
    ) => {
        pub(crate) struct $Handler<'a> {
            #[allow(dead_code)]
            pub settings: &'a crate::config::Settings,
            #[allow(dead_code)]
            pub context: &'a crate::context::Context,
            #[allow(dead_code)]
            pub effects: &'a mut crate::effects::Effects,
            $($(pub $changed: &'a mut part!($changed),)+)?
            $($(pub $lent: Lent<'a, part!($lent)>,)+)?
            $($(pub $read: &'a part!($read),)+)?
        }

        impl $Handler<'_> {
            $($($callee!(pub);)+)?
        }

        macro_rules! $name {
            ($visibility:vis) => {
                $visibility fn $name(&mut self) -> $Handler<'_> {
                    $Handler {
                        settings: &self.settings,
                        context: &self.context,
                        effects: &mut self.effects,
                        $($($changed: Lend::<part!($changed)>::lend_on(&mut self.$changed),)+)?
                        $($($lent: Lent(Lend::<part!($lent)>::lend_on(&mut self.$lent)),)+)?
                        $($($read: &self.$read,)+)?
                    }
                }
            };
        }
    };
}

/// The same for one that only reads.
#[macro_export]
macro_rules! query {
    ($name:ident: $Query:ident; reads $($read:ident),+; $(calls $($callee:ident),+;)?) => {
        pub(crate) struct $Query<'a> {
            #[allow(dead_code)]
            pub settings: &'a crate::config::Settings,
            #[allow(dead_code)]
            pub context: &'a crate::context::Context,
            $(pub $read: &'a part!($read),)+
        }

        impl $Query<'_> {
            $($($callee!(pub);)+)?
        }

        macro_rules! $name {
            ($visibility:vis) => {
                $visibility fn $name(&self) -> $Query<'_> {
                    $Query { settings: &self.settings, context: &self.context, $($read: &self.$read,)+ }
                }
            };
        }
    };
}
