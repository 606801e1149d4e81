//! Assigns CPUs to a relay's threads. A worker that shares a CPU with another busy thread can wait
//! for a whole scheduler tick, even while a CPU is idle. See journal/relay-threads.md.

#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Placement {
    /// By worker index; empty if workers are not pinned.
    pub worker_cpus: Vec<usize>,
    /// The CPU of all other threads.
    pub coordinator_cpu: Option<usize>,
}

impl Placement {
    /// Pins threads only if there is one of `cpus` for each worker, and at most one more. Otherwise
    /// the relay may share its machine with others, which would all choose the same CPUs.
    pub fn new(cpus: &[usize], worker_count: usize) -> Self {
        match cpus {
            _ if cpus.len() == worker_count => {
                Self { worker_cpus: cpus.into(), coordinator_cpu: None }
            }
            // The first CPU usually handles most interrupts.
            [first, others @ ..] if others.len() == worker_count => {
                Self { worker_cpus: others.into(), coordinator_cpu: Some(*first) }
            }
            _ => Self::default(),
        }
    }

    pub fn has_workers_on_all_cpus(&self) -> bool {
        !self.worker_cpus.is_empty() && self.coordinator_cpu.is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pins_threads_only_if_the_cpus_fit_the_workers() {
        for (worker_count, worker_cpus, coordinator_cpu) in [
            (1, vec![], None),
            (2, vec![5, 7], Some(4)),
            (3, vec![4, 5, 7], None),
            (4, vec![], None),
        ] {
            let expected = Placement { worker_cpus, coordinator_cpu };
            assert_eq!(expected.has_workers_on_all_cpus(), worker_count == 3);
            assert_eq!(Placement::new(&[4, 5, 7], worker_count), expected);
        }
    }
}
