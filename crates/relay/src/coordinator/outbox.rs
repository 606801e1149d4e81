//! The coordinator's output, until the shell polls it.

use std::collections::VecDeque;

use bytes::Bytes;
use quayvox_protocol::transport::{ConnectionId, TransportCommand};

use crate::worker::{Instruction, iter_worker_indices};
use crate::{RelayEvent, WorkerCommand};

pub(super) struct Outbox {
    pub transport: VecDeque<TransportCommand>,
    pub events: VecDeque<RelayEvent>,
    instructions: Vec<Vec<Instruction>>,
    pending_worker_mask: u64,
}

impl Outbox {
    pub fn new(worker_count: usize) -> Self {
        Self {
            transport: VecDeque::new(),
            events: VecDeque::new(),
            instructions: (0..worker_count).map(|_| Vec::new()).collect(),
            pending_worker_mask: 0,
        }
    }

    pub fn send_message(&mut self, connection: ConnectionId, message: Bytes) {
        self.transport.push_back(TransportCommand::Send { connection, message });
    }

    pub fn send_bulk_message(&mut self, connection: ConnectionId, message: Bytes) {
        self.transport.push_back(TransportCommand::SendBulk { connection, message });
    }

    pub fn close_connection(&mut self, connection: ConnectionId) {
        self.transport.push_back(TransportCommand::Close { connection });
    }

    pub fn instruct_worker(&mut self, worker_index: usize, instruction: Instruction) {
        self.instructions[worker_index].push(instruction);
        self.pending_worker_mask |= 1 << worker_index;
    }

    pub fn instruct_all_workers(&mut self, create_instruction: impl Fn() -> Instruction) {
        for worker_index in 0..self.instructions.len() {
            self.instruct_worker(worker_index, create_instruction());
        }
    }

    pub fn poll_worker_command(&mut self) -> Option<(usize, WorkerCommand)> {
        let worker_index = iter_worker_indices(self.pending_worker_mask).next()?;
        self.pending_worker_mask &= !(1 << worker_index);
        Some((worker_index, WorkerCommand(std::mem::take(&mut self.instructions[worker_index]))))
    }
}
