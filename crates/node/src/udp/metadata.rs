//! What the kernel reports with a received datagram.

use std::net::Ipv4Addr;
use std::time::{Duration, SystemTime};

#[derive(Clone, Copy, Default)]
pub struct Metadata {
    /// Needs [`super::enable_timestamps`].
    pub arrival_time: Option<SystemTime>,
    /// Needs [`super::enable_traffic_classes`].
    pub is_best_effort: bool,
    /// Needs `IP_PKTINFO`.
    pub destination: Option<Ipv4Addr>,
}

/// Holds the control messages of all three fields.
pub(super) type ControlBuffer = [libc::cmsghdr; 6];

impl Metadata {
    /// # Safety
    ///
    /// The kernel must have filled `header` and its control buffer.
    pub(super) unsafe fn parse(header: &libc::msghdr) -> Self {
        let mut metadata = Self::default();
        // SAFETY: both macros stay within the control buffer, and the level and type of a message
        // determine the type of its data.
        unsafe {
            let mut message = libc::CMSG_FIRSTHDR(header);
            while let Some(&libc::cmsghdr { cmsg_level, cmsg_type, .. }) = message.as_ref() {
                let data = libc::CMSG_DATA(message);
                match (cmsg_level, cmsg_type) {
                    (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) => {
                        let time = data.cast::<libc::timespec>().read_unaligned();
                        let elapsed = Duration::new(time.tv_sec as _, time.tv_nsec as _);
                        metadata.arrival_time = Some(SystemTime::UNIX_EPOCH + elapsed);
                    }
                    (libc::IPPROTO_IP, libc::IP_TOS) => metadata.is_best_effort = *data == 0,
                    (libc::IPPROTO_IPV6, libc::IPV6_TCLASS) => {
                        metadata.is_best_effort = data.cast::<libc::c_int>().read_unaligned() == 0;
                    }
                    (libc::IPPROTO_IP, libc::IP_PKTINFO) => {
                        let address = data.cast::<libc::in_pktinfo>().read_unaligned().ipi_addr;
                        metadata.destination = Some(address.s_addr.to_ne_bytes().into());
                    }
                    _ => {}
                }
                message = libc::CMSG_NXTHDR(header, message);
            }
        }
        metadata
    }
}
