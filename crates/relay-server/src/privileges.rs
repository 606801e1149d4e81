//! Confines the capabilities that open the datapath to one short-lived thread. Each thread has its
//! own capabilities, and inherits them from its creator.

use std::io;
use std::sync::mpsc;
use std::thread::JoinHandle;

use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

const DATAPATH_CAPABILITIES: CapabilitySet = CapabilitySet::NET_RAW
    .union(CapabilitySet::NET_ADMIN)
    .union(CapabilitySet::DAC_READ_SEARCH)
    .union(CapabilitySet::IPC_LOCK)
    .union(CapabilitySet::BPF)
    .union(CapabilitySet::PERFMON);

pub struct Privileges {
    tasks: mpsc::Sender<Box<dyn FnOnce() + Send>>,
    thread: JoinHandle<()>,
}

impl Privileges {
    /// Takes the capabilities from the calling thread, which must be the only one.
    pub fn isolate() -> io::Result<Self> {
        let (tasks, receiver) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        let run_task = move || receiver.recv().into_iter().for_each(|task| task());
        let thread = std::thread::Builder::new().name("privileged".into()).spawn(run_task)?;
        let mut sets = capabilities(None)?;
        // The kernel then removes them from the ambient set too.
        for set in [&mut sets.effective, &mut sets.permitted, &mut sets.inheritable] {
            set.remove(DATAPATH_CAPABILITIES);
        }
        set_capabilities(None, sets)?;
        Ok(Self { tasks, thread })
    }

    /// Runs `task`, which must start no thread, with the capabilities. Then they are gone.
    pub(crate) fn run_once<T: Send + 'static>(
        self,
        task: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = mpsc::channel();
        let task = Box::new(move || drop(sender.send(task())));
        self.tasks.send(task).expect("the thread waits for its task");
        self.thread.join().expect("the task does not panic");
        receiver.recv().expect("the task has run")
    }
}
