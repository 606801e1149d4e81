#!/bin/bash
# Packs a quayvox binary into a Debian package.
# Example: packaging/build-deb.sh target/release/quayvox output
set -euo pipefail
umask 022

binary=$(realpath "${1:?usage: $0 BINARY OUTPUT_DIRECTORY}")
mkdir -p "${2:?usage: $0 BINARY OUTPUT_DIRECTORY}"
output_directory=$(realpath "$2")
packaging=$(dirname "$(realpath "$0")")
version=$("$binary" --version | cut -d ' ' -f 2)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

root=debian/tmp
documentation=$root/usr/share/doc/quayvox
install -D -s "$binary" $root/usr/bin/quayvox
install -D -t $root/DEBIAN "$packaging"/debian/{postinst,prerm,postrm}
install -D -m 644 "$packaging/sysusers.conf" $root/usr/lib/sysusers.d/quayvox.conf
install -D -m 644 "$packaging/sysctl.conf" $root/usr/lib/sysctl.d/60-quayvox.conf
for name in datapath realtime; do
    install -D -m 644 "$packaging/relay-$name.conf" "$root/usr/lib/systemd/system/quayvox-relay@.service.d/$name.conf"
done
install -D -m 644 -t $root/usr/lib/systemd/system "$packaging/quayvox-headset.service"
install -D -m 644 "$packaging/debian/copyright" $documentation/copyright
install -D -m 644 -t $documentation/examples "$packaging"/{alerts.yml,bridge-devices.conf,headset-*.conf,headset.env,port.toml,relay-xdp-receive.conf}
cp -r "$packaging"/../{docs/*,scenarios} $documentation

write_file() {
    mkdir -p "$(dirname "$root/$1")"
    cat >"$root/$1"
}
for role in control relay recorder bridge; do
    sed "s/ROLE/$role/g" "$packaging/quayvox-ROLE@.service" |
        write_file "usr/lib/systemd/system/quayvox-$role@.service"
done
"$binary" completions bash | write_file usr/share/bash-completion/completions/quayvox
"$binary" completions fish | write_file usr/share/fish/vendor_completions.d/quayvox.fish
"$binary" completions zsh | write_file usr/share/zsh/vendor-completions/_quayvox
help2man --no-info --name 'group voice for a port' "$binary" | gzip -9n | write_file usr/share/man/man1/quayvox.1.gz
python3 "$packaging/../tools/licences.py" --notices | gzip -9n >$documentation/THIRD-PARTY-NOTICES.gz

# dpkg-gencontrol reads the version from a changelog.
cp "$packaging/debian/control" debian
printf 'quayvox (%s) unstable; urgency=medium\n\n  * Release.\n\n -- %s  %s\n' \
    "$version" "$(sed -n 's/^Maintainer: //p' debian/control)" "$(date -R)" >debian/changelog
gzip -9n <debian/changelog >$documentation/changelog.gz
dpkg-shlibdeps $root/usr/bin/quayvox
dpkg-gencontrol
dpkg-deb --root-owner-group --build $root "$output_directory"
