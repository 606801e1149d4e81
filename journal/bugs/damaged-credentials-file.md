# A damaged credentials file was accepted

**Found by** a review. A flipped bit changed its name, site or an address.

**Cause.** Only the certificates were verified.

**Fix.** The file has a `checksum` of those fields and the device's key. A file without one is accepted, and gains it at its next
write.

**Cost.** Whoever edits the file must delete `checksum`; the error says so.

**Test.** `damaged_name_site_or_topology_is_detected_unless_the_file_has_no_checksum`.
