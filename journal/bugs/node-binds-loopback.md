# A node with a DNS name bound loopback

**Found by** an independent test of installation. Relays that started before their hosts had addresses stayed unreachable.

**Cause.** Debian's hosts file maps the host's name to 127.0.1.1, which can always be bound.

**Fix.** A resolved loopback address is ignored, so the node exits and its service manager starts it again.

**Test.** `a_node_with_a_routable_address_never_follows_its_name_to_loopback` in `crates/quayvox/tests/ctl/relay_addresses.rs`.
