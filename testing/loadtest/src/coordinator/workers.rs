//! The coordinator's workers, local or remote.

use std::net::Ipv4Addr;

use anyhow::{Context, bail};
use quayvox_harness::network::WanQueues;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::LoadtestOptions;
use crate::clock::HarnessClock;
use crate::headsets::PoolStatus;
use crate::record::WorkerRecord;
use crate::remote::WorkerListener;
use crate::worker::{Request, Response, ResponseSender, WorkerHandle};

enum WorkerLink {
    Local(WorkerHandle),
    Remote(UnboundedSender<Request>),
}

pub struct WorkerGroup {
    links: Vec<WorkerLink>,
    responses: UnboundedReceiver<(usize, Response)>,
    /// A local worker shares them with the coordinator.
    pub wan_queues: WanQueues,
    /// The latest status of each worker.
    pub statuses: Vec<PoolStatus>,
    /// One message for each server that ended by itself.
    pub node_exits: Vec<String>,
}

impl WorkerGroup {
    pub async fn connect(
        options: &LoadtestOptions,
        clock: &HarnessClock,
        site_count: usize,
    ) -> anyhow::Result<Self> {
        let (sender, responses) = unbounded_channel();
        let create_sender = |worker_index| ResponseSender { worker_index, sender: sender.clone() };
        let mut links = Vec::new();
        if let Some((count, address)) = options.worker_count.zip(options.listen) {
            let listener = WorkerListener::bind(address).await?;
            eprintln!("Waiting for {count} workers on {address}");
            for index in 0..count.get() {
                let requests = listener.accept_worker(clock.clone(), create_sender(index)).await?;
                links.push(WorkerLink::Remote(requests));
            }
        } else {
            let ip = Ipv4Addr::LOCALHOST.into();
            let worker =
                WorkerHandle::start(&options.machine, ip, clock.clone(), create_sender(0))?;
            links.push(WorkerLink::Local(worker));
        }
        let statuses = vec![PoolStatus::default(); links.len()];
        Ok(Self {
            links,
            responses,
            wan_queues: WanQueues::new(site_count),
            statuses,
            node_exits: Vec::new(),
        })
    }

    pub fn get_worker_count(&self) -> usize {
        self.links.len()
    }

    pub fn send_request(&self, worker_index: usize, request: Request) {
        match &self.links[worker_index] {
            WorkerLink::Local(worker) => worker.send_request(request),
            // A lost connection is reported as `Response::Failed`.
            WorkerLink::Remote(requests) => drop(requests.send(request)),
        }
    }

    pub fn broadcast_request(&self, request: &Request) {
        (0..self.links.len()).for_each(|index| self.send_request(index, request.clone()));
    }

    /// Sends each worker one request, with the `items` that `item_workers` assigns to it.
    pub fn distribute_items<Item>(
        &self,
        items: Vec<Item>,
        item_workers: &[usize],
        build_request: impl Fn(Vec<Item>) -> Request,
    ) {
        let mut shares: Vec<Vec<Item>> = self.links.iter().map(|_| Vec::new()).collect();
        items.into_iter().zip(item_workers).for_each(|(item, &index)| shares[index].push(item));
        for (index, share) in shares.into_iter().enumerate() {
            self.send_request(index, build_request(share));
        }
    }

    /// Waits for one response, and returns it with its worker's index if it answers a request.
    pub async fn receive_response(&mut self) -> anyhow::Result<Option<(usize, Response)>> {
        let (index, response) = self.responses.recv().await.context("a worker thread panicked")?;
        self.handle_response(index, response)
    }

    /// Handles the queued responses, and fails if a server has ended.
    pub fn check_servers(&mut self) -> anyhow::Result<()> {
        while let Ok((index, response)) = self.responses.try_recv() {
            self.handle_response(index, response)?;
        }
        self.node_exits.first().map_or(Ok(()), |message| bail!("{message}"))
    }

    /// Stops the headsets and servers, and returns the sum of the workers' records, in their order.
    pub async fn finish_run(mut self) -> anyhow::Result<WorkerRecord> {
        self.broadcast_request(&Request::Finish);
        let mut records = std::collections::BTreeMap::new();
        while records.len() < self.links.len() {
            if let Some((index, Response::Finished(record))) = self.receive_response().await? {
                records.insert(index, *record);
            }
        }
        let mut record: WorkerRecord = records.into_values().sum();
        record.load.errors.append(&mut self.node_exits);
        Ok(record)
    }

    fn handle_response(
        &mut self,
        index: usize,
        response: Response,
    ) -> anyhow::Result<Option<(usize, Response)>> {
        match response {
            Response::Status(status) => self.statuses[index] = status,
            Response::NodeExited(message) => self.node_exits.push(message),
            Response::Failed(message) => bail!(message),
            _ => return Ok(Some((index, response))),
        }
        Ok(None)
    }
}
