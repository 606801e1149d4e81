# Enrolling a rack

## Problem

A port has about 2,500 pooled devices. Each needed `device add`, its own token, and a command on the device. The package had no unit for a headset, so no image could be copied to them all.

## The token

| Option | Result |
| --- | --- |
| A file with 2,500 one-time tokens in the image | No change on the server. But each device holds all the others' tokens, and such a token replaces an enrolled unit |
| A new kind of record | A second path through revocation, a creator's loss of rights, CA rotation, restores and rollbacks |
| An enrolment token with a site and a count | Chosen. It gets all of those |

A rollback of the control disks ends a token that was used or revoked in the lost versions, because relays hold only its digest, and not its count. So no use returns.

The token is in every device's file, so a thief has it. It therefore refuses a label that is enrolled, or assigned, or was revoked after the token was made. The thief can still enrol a new
label until the token ends. That device hears nothing without a badge, but can raise an emergency, and shows in the list.

A one-time token certifies the key before the commit. A new device has no id until then, so a rack's token checks the request first, and certifies it afterwards.

## Cost

`tools/rack_benchmark.py` enrols 2,500 new labels over loopback, with up to 500 processes at a time. Three runs of the release build, with the devices and the cluster on one 32-core
machine, took 4.9, 5.3 and 8.1 s, with no retry. The slowest device took 0.5, 0.7 and 2.7 s. Each device has its own two log entries, which is fast enough, so nothing is batched.

## A lost reply

A one-time token's retry was safe only with the same key, which `headset enrol` kept in memory. After a crash or a timeout, the device would be enrolled with a key that no one has, and a rack's
token would refuse it for good. The key is now written to `CREDENTIALS.enrolling` before the request.

A service repeats a rejected request once a minute. The control node checks it before the log, so 2,500 devices with an expired token write nothing.

## The unit

The client enrols in its own process. As `ExecStartPre`, a device with no network would hold up the boot. The package enables the unit, and a condition on `/etc/quayvox/headset.env` keeps it off on servers.

`make check-package` installs the package on an emulated device with a sound card, and boots systemd. The unit retried, enrolled, opened the card, ran both synthesizers in its sandbox, returned after SIGKILL and
stopped in order. That guest has no udev and no button. `systemd-analyze security` gave 1.8.
