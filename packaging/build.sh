#!/bin/sh
# Builds a static binary and a .deb that contains it, into dist/. Needs cargo, a C compiler, make, dpkg-deb and
# glibc 2.34 or later.
set -eu
cd "$(dirname "$0")/.."
umask 022

# An older glibc has no resolver built in, so the binary would load the host's libraries to resolve a host name.
glibc_version=$(getconf GNU_LIBC_VERSION | cut -d ' ' -f 2)
if dpkg --compare-versions "$glibc_version" lt 2.34; then
    echo "the build needs glibc 2.34 or later, found $glibc_version" >&2
    exit 1
fi

# Naming the target keeps the static linking away from build scripts and procedural macros.
target=$(rustc --print host-tuple)
RUSTFLAGS="-C target-feature=+crt-static -C strip=symbols" cargo build --release --locked --target "$target" -p insitu
binary=${CARGO_TARGET_DIR:-target}/$target/release/insitu
version=$("$binary" --version | cut -d ' ' -f 2)
architecture=$(dpkg --print-architecture)
install -D "$binary" "dist/insitu-$version-linux-$architecture"

root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
chmod 0755 "$root"
install -D "$binary" "$root/usr/bin/insitu"
install -d "$root/etc/insitu"
install -D -m 0644 -t "$root/lib/systemd/system" packaging/insitu-agent.service
# The docs keep their layout, so that their links work.
mkdir -p "$root/usr/share/doc/insitu"
cp -r --parents --no-preserve=mode ./*.md LICENSE docs journal packaging/ansible packaging/kubernetes "$root/usr/share/doc/insitu"
install -m 0644 LICENSE "$root/usr/share/doc/insitu/copyright"
install -D -t "$root/DEBIAN" packaging/debian/*
cat > "$root/DEBIAN/control" <<CONTROL
Package: insitu
Version: $version
Architecture: $architecture
Maintainer: The insitu project
Installed-Size: $(du -sk "$root" | cut -f 1)
Depends: passwd
Recommends: tzdata
Section: admin
Priority: optional
Description: search logs on the servers where they are written
 The agent that indexes a server's logs in place, and the client that queries all agents.
CONTROL
dpkg-deb --root-owner-group -Zxz --build "$root" "dist/insitu_${version}_$architecture.deb"
