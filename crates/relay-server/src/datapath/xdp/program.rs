//! The XDP program that redirects voice datagrams to their workers' sockets, and passes all else.
//!
//! It only compares header fields with the relay's address, so it is generated for that address.
//! That spares the build a BPF compiler.

use std::net::{IpAddr, SocketAddr};

use anyhow::Context;
use aya::Ebpf;
use aya::maps::XskMap;
use aya::programs::{Xdp, XdpMode};
use libc::{
    BPF_ADD, BPF_ALU, BPF_AND, BPF_B, BPF_H, BPF_IMM, BPF_JGT, BPF_JMP, BPF_LD, BPF_LDX, BPF_MEM,
    BPF_MOD, BPF_MUL, BPF_W, BPF_X,
};
use object::write::{Object, Relocation, Symbol, SymbolSection};
use object::{
    Architecture, BinaryFormat, Endianness, RelocationFlags, SectionKind, SymbolFlags, SymbolKind,
    SymbolScope,
};

use super::XdpReceiver;

// From linux/bpf.h.
const BPF_ALU64: u32 = 0x07;
const BPF_DW: u32 = 0x18;
const BPF_JMP32: u32 = 0x06;
const BPF_JNE: u32 = 0x50;
const BPF_CALL: u32 = 0x80;
const BPF_EXIT: u32 = 0x90;
const BPF_MOV: u32 = 0xb0;
const BPF_FUNC_REDIRECT_MAP: u32 = 51;
const BPF_MAP_TYPE_XSKMAP: u32 = 17;
const XDP_PASS: u32 = 2;
/// The offsets of `data`, `data_end` and `rx_queue_index` in `struct xdp_md`.
const CONTEXT_OFFSETS: [i16; 3] = [0, 4, 16];

const PROGRAM_NAME: &str = "quayvox_voice";
const MAP_NAME: &str = "quayvox_sockets";
const LOAD_MAP: u32 = BPF_LD | BPF_DW | BPF_IMM;
const JUMP_PLACEHOLDER: i16 = i16::MAX;

/// The operation, the destination and source registers, the offset and the immediate value.
type Instruction = (u32, u8, u8, i16, u32);

/// Detaches the program when it is dropped, as does the end of the process.
pub(crate) struct RedirectProgram(#[expect(dead_code, reason = "it owns the link")] Ebpf);

impl RedirectProgram {
    /// `receivers` has an entry for each worker.
    pub fn attach(
        interface_index: u32,
        address: SocketAddr,
        receivers: &[XdpReceiver],
    ) -> anyhow::Result<Self> {
        let worker_count = receivers.len() as u32;
        let entries = (0..).zip(receivers).flat_map(|(worker_index, receiver)| {
            let sockets = receiver.iter_sockets();
            sockets.map(move |(queue, socket)| (queue * worker_count + worker_index, socket))
        });
        let entries = Vec::from_iter(entries);
        let entry_count = entries.iter().map(|(key, _)| key + 1).max().unwrap_or(1);
        let file = write_object_file(&generate_instructions(address, worker_count), entry_count)?;
        let mut ebpf = aya::EbpfLoader::new().btf(None).load(&file)?;
        let mut map = XskMap::try_from(ebpf.map_mut(MAP_NAME).context("the map is missing")?)?;
        entries.into_iter().try_for_each(|(key, socket)| map.set(key, socket, 0))?;
        let program: &mut Xdp =
            ebpf.program_mut(PROGRAM_NAME).context("the program is missing")?.try_into()?;
        program.load()?;
        program.attach_to_if_index(interface_index, XdpMode::Default)?;
        Ok(Self(ebpf))
    }
}

/// Selects the same datagrams and workers as the sockets' steering filter. The kernel gets each
/// frame with a VLAN tag, an IPv4 option, an IPv6 extension header, or a fragment.
fn generate_instructions(address: SocketAddr, worker_count: u32) -> Vec<Instruction> {
    // The offset, size, mask and expected value of each field. Loads are little-endian.
    let (mut fields, udp_offset, ip_offset, ip_bytes) = match address.ip() {
        IpAddr::V4(ip) => {
            let (ether_type, version, udp) =
                ((12, BPF_H, !0, 0x0008), (14, BPF_B, !0, 0x45), (23, BPF_B, !0, 17));
            let is_whole = (20, BPF_H, 0xff3f, 0);
            (vec![ether_type, version, udp, is_whole], 34, 30, ip.octets().to_vec())
        }
        IpAddr::V6(ip) => {
            (vec![(12, BPF_H, !0, 0xdd86), (20, BPF_B, !0, 17)], 54, 38, ip.octets().to_vec())
        }
    };
    let words = (ip_offset..).step_by(4).zip(ip_bytes.as_chunks().0);
    fields.extend(words.map(|(offset, word)| (offset, BPF_W, !0, u32::from_le_bytes(*word))));
    let payload_offset = udp_offset + 8;
    fields.push((udp_offset + 2, BPF_H, !0, address.port().swap_bytes().into()));
    fields.push((payload_offset, BPF_B, 0xc0, 0));

    let [data, data_end, queue_index] = CONTEXT_OFFSETS;
    let load = |size, destination, source, offset| {
        (BPF_LDX | BPF_MEM | size, destination, source, offset, 0)
    };
    // Register 1 is the context, and 5 the frame's start. Each jump goes to the last two instructions.
    let mut instructions = vec![
        load(BPF_W, 5, 1, data),
        load(BPF_W, 3, 1, data_end),
        (BPF_ALU64 | BPF_MOV | BPF_X, 4, 5, 0, 0),
        (BPF_ALU64 | BPF_ADD, 4, 0, 0, payload_offset as u32 + 2),
        (BPF_JMP | BPF_JGT | BPF_X, 4, 3, JUMP_PLACEHOLDER, 0),
    ];
    for (offset, size, mask, expected) in fields {
        instructions.extend([
            load(size, 4, 5, offset),
            (BPF_ALU | BPF_AND, 4, 0, 0, mask),
            (BPF_JMP32 | BPF_JNE, 4, 0, JUMP_PLACEHOLDER, expected),
        ]);
    }
    // `redirect_map(sockets, queue_index * worker_count + payload[1] % worker_count, XDP_PASS)`
    instructions.extend([
        load(BPF_B, 4, 5, payload_offset + 1),
        (BPF_ALU | BPF_MOD, 4, 0, 0, worker_count),
        load(BPF_W, 2, 1, queue_index),
        (BPF_ALU | BPF_MUL, 2, 0, 0, worker_count),
        (BPF_ALU | BPF_ADD | BPF_X, 2, 4, 0, 0),
        (LOAD_MAP, 1, 0, 0, 0),
        (0, 0, 0, 0, 0),
        (BPF_ALU | BPF_MOV, 3, 0, 0, XDP_PASS),
        (BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_REDIRECT_MAP),
        (BPF_JMP | BPF_EXIT, 0, 0, 0, 0),
    ]);
    for (distance, (_, _, _, offset, _)) in (0..).zip(instructions.iter_mut().rev()) {
        if *offset == JUMP_PLACEHOLDER {
            *offset = distance;
        }
    }
    instructions.extend([(BPF_ALU | BPF_MOV, 0, 0, 0, XDP_PASS), (BPF_JMP | BPF_EXIT, 0, 0, 0, 0)]);
    instructions
}

/// Returns an ELF file with the program, and a map of `entry_count` sockets.
fn write_object_file(instructions: &[Instruction], entry_count: u32) -> anyhow::Result<Vec<u8>> {
    let mut file = Object::new(BinaryFormat::Elf, Architecture::Bpf, Endianness::Little);
    let mut add_section = |section_name: &str, section_kind, name: &str, kind, bytes: Vec<u8>| {
        let section = file.add_section(Vec::new(), section_name.into(), section_kind);
        let symbol = Symbol {
            name: name.into(),
            value: file.append_section_data(section, &bytes, 8),
            size: bytes.len() as u64,
            kind,
            scope: SymbolScope::Dynamic,
            weak: false,
            section: SymbolSection::Section(section),
            flags: SymbolFlags::None,
        };
        (section, file.add_symbol(symbol))
    };
    let code = instructions.iter().flat_map(|&(operation, destination, source, offset, value)| {
        let head = [operation as u8, destination | source << 4];
        head.into_iter().chain(offset.to_le_bytes()).chain(value.to_le_bytes())
    });
    let (section, _) =
        add_section("xdp", SectionKind::Text, PROGRAM_NAME, SymbolKind::Text, code.collect());
    // The type, the sizes of a key and of a value, the number of entries, and flags.
    let definition = [BPF_MAP_TYPE_XSKMAP, 4, 4, entry_count, 0].map(u32::to_le_bytes).concat();
    let (_, symbol) =
        add_section("maps", SectionKind::Data, MAP_NAME, SymbolKind::Data, definition);
    let index = instructions.iter().position(|instruction| instruction.0 == LOAD_MAP);
    let offset = index.context("no instruction loads the map")? as u64 * 8;
    let flags = RelocationFlags::Elf { r_type: object::elf::R_BPF_64_64 };
    file.add_relocation(section, Relocation { offset, symbol, addend: 0, flags })?;
    Ok(file.write()?)
}
