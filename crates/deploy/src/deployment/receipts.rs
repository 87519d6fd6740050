//! Before 0.7.0, a receipt went only to a file of the replica that led. So before a replica starts,
//! it is given a copy of each such file that its mates have.

use std::collections::BTreeSet;
use std::io::{Seek, Write};
use std::process::Stdio;

use anyhow::Context;

use super::{Operation, Shell};
use crate::{Folder, Node};

impl Operation<'_> {
    /// A mate whose host does not answer is passed over.
    pub(super) fn share_old_receipts(&self, nodes: &[Node]) -> anyhow::Result<()> {
        let (deployment, mut silent) = (self.deployment, BTreeSet::new());
        for &node in nodes.iter().filter(|it| matches!(it, Node::Replica(..))) {
            for mate in deployment.shape().family_of(node).into_iter().filter(|&it| it != node) {
                let host = deployment.host(mate);
                let Some(Ok(files)) = (!silent.contains(host)).then(|| self.receipt_files(mate))
                else {
                    silent.insert(host);
                    continue;
                };
                for (name, copy) in files {
                    if self.receipt_files(node)?.iter().all(|(_, own)| *own != copy) {
                        let copied = self.copy_file((mate, &name), (node, &copy));
                        copied.with_context(|| {
                            format!("cannot give {node} the receipts of {mate}")
                        })?;
                    }
                }
            }
        }
        Ok(())
    }

    /// The name of each, and that of its copies, which ends with the replica that wrote it.
    fn receipt_files(&self, node: Node) -> anyhow::Result<Vec<(String, String)>> {
        let listed = self.on_disk(node, r#"[ ! -d "$disk" ] || ls "$disk/""#, Stdio::null())?;
        let (listed, mut files) = (String::from_utf8_lossy(&listed), Vec::new());
        for (index, writer) in self.deployment.shape().family_of(node).into_iter().enumerate() {
            for original in ["receipts", "receipts.old"] {
                let copy = format!("{original}.{index}");
                let is_it = |name: &&str| *name == copy || (*name == original && writer == node);
                files.extend(listed.lines().find(is_it).map(|name| (name.into(), copy.clone())));
            }
        }
        Ok(files)
    }

    /// It follows no link on either disk, as nodes can make those.
    fn copy_file(
        &self,
        (from, name): (Node, &str),
        (to, copy): (Node, &str),
    ) -> anyhow::Result<()> {
        // A login may print a greeting first.
        let read =
            format!(r#"printf '\0'; dd "if=$disk/{name}" iflag=nofollow,nonblock bs=1M count=257"#);
        let printed = self.on_disk(from, &read, Stdio::null())?;
        let mut file = tempfile::tempfile_in(&self.deployment.folder.0)?;
        file.write_all(printed.splitn(2, |&byte| byte == 0).nth(1).unwrap_or_default())?;
        file.rewind()?;
        let write = format!(
            r#"umask 077; mkdir -p "$disk"; cd "$disk"; rm -f receipts.next
            dd of=receipts.next bs=1M conv=excl,fsync; mv -T receipts.next {copy}; sync ."#
        );
        self.on_disk(to, &write, file.into()).map(drop)
    }

    /// Runs a script on the node's host, in which `$disk` is its data folder.
    fn on_disk(&self, node: Node, script: &str, input: Stdio) -> anyhow::Result<Vec<u8>> {
        let disk = Folder("$root".into()).data(node);
        self.on_host(node, &format!("disk={}; {script}", disk.display()), input)
    }

    /// Runs a script on the node's host, in which `$root` is the host's folder.
    pub(super) fn on_host(
        &self,
        node: Node,
        script: &str,
        input: Stdio,
    ) -> anyhow::Result<Vec<u8>> {
        let (deployment, host) = (self.deployment, self.deployment.host(node));
        let (shell, root) = match deployment.state.hosting.is_rehearsal {
            true => (&Shell::local(&deployment.host_folder(host), self.patience), "."),
            false => (&self.shell, deployment.root()),
        };
        shell.run_for_bytes(host, &format!("set -e; root={root}; {script}"), input)
    }
}
