//! Lists of access points: one row for each BSSID, with its name and site.

use std::collections::BTreeMap;

use quayvox_routing::{MAX_NAME_LENGTH, Topology, normalize_spacing};

use crate::ParseRosterError;
use crate::columns::{Column, Layout};
use crate::sheet::{Record, Sheet};

const BSSID_DIGIT_COUNT: usize = 12;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PlaceRow {
    pub bssid: u64,
    pub name: String,
    /// As the topology spells it.
    pub site: String,
}

#[derive(Debug, thiserror::Error)]
pub enum ParsePlacesError {
    #[error(transparent)]
    Table(#[from] ParseRosterError),
    #[error("row {row}: the header has no {column} column; it needs BSSID, Name and Site")]
    MissingColumn { row: usize, column: &'static str },
    #[error(
        "row {row}: the BSSID must have 12 hexadecimal digits, as in 02:00:5e:10:00:01, got {text:?}"
    )]
    InvalidBssid { row: usize, text: String },
    #[error(
        "row {0}: the name must have 1 to {MAX_NAME_LENGTH} characters and no control character"
    )]
    InvalidName(usize),
    #[error("row {row}: the site must be one of {sites:?}, got {name:?}")]
    UnknownSite { row: usize, name: String, sites: Vec<String> },
    #[error("the file has no row below its header")]
    Empty,
    #[error("row {row}: row {first_row} gives this BSSID another name or site")]
    Conflict { row: usize, first_row: usize },
}

/// Accepts any letter case, and the separators that Wi-Fi controllers use, or none.
fn parse_bssid(text: &str) -> Option<u64> {
    let digits = text.replace([':', '-', '.', ' '], "");
    let is_valid =
        digits.len() == BSSID_DIGIT_COUNT && digits.bytes().all(|byte| byte.is_ascii_hexdigit());
    u64::from_str_radix(&digits, 16).ok().filter(|_| is_valid)
}

fn parse_row(
    Record { entry, bssid, .. }: Record,
    topology: &Topology,
) -> Result<PlaceRow, ParsePlacesError> {
    let (row, text, site) = (entry.row, bssid.unwrap_or_default(), entry.site.unwrap_or_default());
    let bssid = parse_bssid(&normalize_spacing(&text))
        .ok_or(ParsePlacesError::InvalidBssid { row, text })?;
    let name = normalize_spacing(&entry.name).to_string();
    if !(1..=MAX_NAME_LENGTH).contains(&name.chars().count()) || name.contains(char::is_control) {
        return Err(ParsePlacesError::InvalidName(row));
    }
    let site = topology.find_site(&normalize_spacing(&site)).ok_or_else(|| {
        let sites = topology.sites.values().map(|site| site.name.to_string()).collect();
        ParsePlacesError::UnknownSite { row, name: site.clone(), sites }
    })?;
    Ok(PlaceRow { bssid, name, site: site.name.to_string() })
}

pub struct PlaceList(Sheet);

impl PlaceList {
    /// `sheet` selects a worksheet, and is needed only if several have the columns.
    pub fn parse(bytes: &[u8], sheet: Option<&str>) -> Result<Self, ParseRosterError> {
        Sheet::read_file(bytes, sheet, Layout::Places).map(Self)
    }

    /// Returns the rows by BSSID.
    pub fn resolve_rows(self, topology: &Topology) -> Result<Vec<PlaceRow>, ParsePlacesError> {
        let Self(sheet) = self;
        for (kind, column) in
            [(Column::Bssid, "BSSID"), (Column::Name, "Name"), (Column::Site, "Site")]
        {
            if !sheet.has_column(kind) {
                return Err(ParsePlacesError::MissingColumn {
                    row: sheet.get_header_row_number(),
                    column,
                });
            }
        }
        let mut places = BTreeMap::new();
        for record in sheet.parse_records(|record| record)?.0 {
            let (row, place) = (record.entry.row, parse_row(record, topology)?);
            let (first_row, first) = places.entry(place.bssid).or_insert((row, place.clone()));
            if *first != place {
                return Err(ParsePlacesError::Conflict { row, first_row: *first_row });
            }
        }
        if places.is_empty() {
            return Err(ParsePlacesError::Empty);
        }
        Ok(places.into_values().map(|(_, place)| place).collect())
    }
}
