# shellcheck shell=sh disable=SC2154
# Runs as root on one host, with its folder as a tar on standard input and the program in $root/bin/next.
set -eu
umask 022
units=/etc/systemd/system
cd "$root"
chmod 755 . bin bin/next
# Nothing is changed if the program cannot run here, or the folder does not arrive whole.
bin/next --version
rm -rf incoming
mkdir -m 700 incoming
tar -xo -C incoming
mv incoming/deployment.sealed .

id tallyfern >/dev/null 2>&1 || useradd --system --no-create-home --shell /usr/sbin/nologin tallyfern
mkdir -p config systemd data chain
chown tallyfern data chain
# A disk that was put back has another owner. A running node's files come and go, which is no failure.
chown -fR tallyfern data/ chain/ || true
chmod 700 data chain
chown -R tallyfern incoming/config

for unit in systemd/*.service; do
    [ -e "$unit" ] && [ ! -e "incoming/$unit" ] || continue
    node=${unit#systemd/tallyfern-}
    systemctl stop "${unit#systemd/}"
    systemctl disable "${unit#systemd/}"
    rm -f "$units/${unit#systemd/}" "$unit" "config/${node%.service}.toml"
done

mv bin/next bin/tallyfern
chmod 644 incoming/directory.toml
mv incoming/directory.toml .
for unit in incoming/systemd/*.service; do
    [ -e "$unit" ] || continue
    node=${unit#incoming/systemd/tallyfern-}
    mv "incoming/config/${node%.service}.toml" config
    # A copy, as $root may not be mounted when systemd reads its units.
    cp "$unit" "$units"
    mv "$unit" systemd
    systemctl enable --no-reload "tallyfern-$node"
done
rm -r incoming
systemctl daemon-reload
