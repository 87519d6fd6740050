# shellcheck shell=sh disable=SC2154
# Runs as root on one host, and puts in place what stage.sh has checked. It stops no node.
set -eu
umask 022
units=/etc/systemd/system
cd "$root"
for unit in incoming/systemd/*.service; do
    [ -e "$unit" ] || continue
    node=${unit#incoming/systemd/tallyfern-}
    user=$(sed -n 's/^User=//p' "$unit")
    id "$user" >/dev/null 2>&1 ||
        useradd --system --user-group --no-create-home --shell /usr/sbin/nologin "$user"
    for file in "incoming/config/${node%.service}.toml" "incoming/config/${node%.service}.keys"; do
        [ ! -e "$file" ] || chown "$user" "$file"
    done
done
# Each file is synced before it gets its name, so a power cut leaves the old one or the new.
find bin/next incoming -type f | while read -r file; do sync "$file"; done
mv incoming/deployment.sealed incoming/host-name .

mkdir -p config secrets systemd data chain
# No node may write `data` itself, or it could plant a link there. Each unit takes its own disk.
# Running nodes open their files through it, so it is never closed.
chmod 755 data
chown root data
chmod 700 secrets chain
find data/ -mindepth 1 -maxdepth 1 -type d -perm /077 -exec chmod 700 {} +

mv bin/next bin/tallyfern
# A node must have every key that the directory lists for it.
find incoming/secrets -type f -exec mv {} secrets \;
find incoming/config -type f -name '*.keys' -exec mv {} config \;
sync secrets config
chmod 644 incoming/directory.toml
mv incoming/directory.toml .
for unit in incoming/systemd/*.service; do
    [ -e "$unit" ] || continue
    node=${unit#incoming/systemd/tallyfern-}
    mv "incoming/config/${node%.service}.toml" config
    # A copy, as $root may not be mounted when systemd reads its units.
    cp "$unit" "$units/tallyfern.next"
    # systemd follows no link when it looks for the mounts to wait for.
    disk=$(sed -n 's/^RequiresMountsFor=//p' "$unit")
    if real=$(realpath "$disk" 2>/dev/null) && [ "$real" != "$disk" ]; then
        printf '\n[Unit]\nRequiresMountsFor="%s"\n[Service]\nReadWritePaths="-%s"\n' \
            "$real" "$real" >>"$units/tallyfern.next"
    fi
    sync "$units/tallyfern.next"
    mv "$units/tallyfern.next" "$units/tallyfern-$node"
    mv "$unit" systemd
    systemctl enable --no-reload "tallyfern-$node"
done
rm -r incoming
for folder in .. . bin config systemd "$units" "$units/multi-user.target.wants"; do
    [ ! -d "$folder" ] || sync "$folder"
done
systemctl daemon-reload
