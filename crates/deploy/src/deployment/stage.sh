# shellcheck shell=sh disable=SC2154
# Runs as root on one host, with its folder as a tar on standard input and the program in $root/bin/next.
# It unpacks the folder into $root/incoming and checks the host, and changes nothing that a node uses.
set -eu
umask 022
cd "$root"
chmod 755 . bin bin/next
rm -rf incoming
mkdir -m 700 incoming
tar -xo -C incoming

systemd=$(env systemctl --version 2>/dev/null | sed -n '1s/^systemd \([0-9]*\).*/\1/p')
if [ "${systemd:-247}" -lt 247 ]; then
    echo "systemd $systemd cannot hand nodes their secrets; that takes version 247" >&2
    exit 1
fi

set --
for unit in systemd/*.service; do
    if [ -e "$unit" ] && systemctl is-active --quiet "${unit#systemd/}"; then
        set -- "$@" "${unit#systemd/}"
    fi
done
bin/next deploy check-host "$root" "$@"
