#!/usr/bin/env bash
# Installs those of the named Debian packages that are missing.
set -euo pipefail

if ! command -v dpkg-query >/dev/null; then
    echo "This is not Debian or Ubuntu; if a step fails, install the equivalents of: $*" >&2
    exit 0
fi
missing_packages=()
for package in "$@"; do
    status=$(dpkg-query --show --showformat='${db:Status-Abbrev}' "$package" 2>/dev/null || true)
    [[ $status == ii* ]] || missing_packages+=("$package")
done
((${#missing_packages[@]})) || exit 0

# Concurrent stages call this script, and `apt-get update` does not wait for its lock.
exec 9<"$0"
flock 9
echo "Installing ${missing_packages[*]}" >&2
apt=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
((EUID == 0)) || apt=(sudo "${apt[@]}")
"${apt[@]}" update
"${apt[@]}" install --yes --no-install-recommends "${missing_packages[@]}"
# Tests start their own Kamailio, but its package starts a service on port 5060.
if [[ " ${missing_packages[*]} " == *" kamailio "* && -d /run/systemd/system ]]; then
    systemctl=(systemctl)
    ((EUID == 0)) || systemctl=(sudo systemctl)
    "${systemctl[@]}" disable --now kamailio.service
fi
