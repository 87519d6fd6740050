# shellcheck shell=sh disable=SC2154
# Runs as root on one host that has been installed, with a tar of some of its files on standard input.
# It puts those in place that running nodes read again, and the plan. It adds no node.
set -eu
umask 022
cd "$root"
rm -rf handed
mkdir -m 700 handed
tar -xo -C handed
find handed -type f | while read -r file; do sync "$file"; done

[ ! -e handed/deployment.sealed ] || mv handed/deployment.sealed .
for unit in systemd/*.service; do
    node=${unit#systemd/tallyfern-}
    keys=config/${node%.service}.keys secrets=secrets/${node%.service}.secrets
    if [ -e "handed/$keys" ]; then
        chown "$(sed -n 's/^User=//p' "$unit")" "handed/$keys"
        mv "handed/$secrets" secrets
        mv "handed/$keys" config
        sync secrets config
    fi
done
if [ -e handed/directory.toml ]; then
    chmod 644 handed/directory.toml
    mv handed/directory.toml .
fi
rm -r handed
sync .
