"""An emulated device with Debian's kernel and an HDA sound card."""

import shutil
from pathlib import Path

from .network import run_shell

GUEST_ROOT = Path(__file__).resolve().parents[3] / "target/guest-root"


def unpack_kernel():
    """Returns the kernel's version."""
    if not (GUEST_ROOT / "complete").exists():
        GUEST_ROOT.mkdir(parents=True, exist_ok=True)
        run_shell(f"""cd {GUEST_ROOT}
            kernel=$(apt-cache depends linux-image-amd64 | awk '/Depends: linux-/ {{print $2}}')
            apt-get -qq download $kernel busybox-static
            for package in *.deb; do dpkg -x $package .; rm $package; done
            [ -d lib ] || ln -s usr/lib lib
            depmod -b . $(ls lib/modules); touch complete""")
    return next((GUEST_ROOT / "lib/modules").iterdir()).name


def build_initramfs(directory, version, init_script):
    (directory / "image/modules").mkdir(parents=True)
    (directory / "image/init").write_text(init_script)
    shutil.copy(next(GUEST_ROOT.glob("**/bin/busybox")), directory / "image")
    modules = "virtio_pci 9pnet_virtio 9p overlay snd-hda-codec-generic snd-hda-intel"
    run_shell(f"""cd {directory}/image; chmod +x init; index=100
        for path in $(modprobe -d {GUEST_ROOT} -S {version} --show-depends -a {modules} |
                awk '$1 == "insmod" && !seen[$2]++ {{print $2}}'); do
            index=$((index + 1)); cp $path modules/$index.ko
        done
        find . | cpio -o -H newc --quiet > ../initramfs""")


def run_guest(directory, version, init_script, memory_mib=1024):
    """Returns when the guest powers off. Its 9p tags are `usr`, the host's /usr, and `share`."""
    build_initramfs(directory, version, init_script)
    run_shell(f"""cd {directory}
        timeout 600 qemu-system-x86_64 -accel tcg -cpu max -m {memory_mib} -display none \\
            -nic none -no-reboot -kernel {GUEST_ROOT}/boot/vmlinuz-{version} -initrd initramfs \\
            -append 'mitigations=off no_timer_check panic=1' -audiodev none,id=sound \\
            -device intel-hda -device hda-duplex,audiodev=sound \\
            -virtfs local,path=/usr,mount_tag=usr,security_model=none,readonly=on,multidevs=remap \\
            -virtfs local,path=.,mount_tag=share,security_model=none </dev/null""")
