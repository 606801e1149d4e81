//! `ctl place`.

use std::path::PathBuf;

use quayvox_api::Request;
use quayvox_api::types::{Place, PlaceImport, PlaceImportQuery};

use super::Context;
use super::output::format_table;
use super::rosters::build_upload;

#[derive(clap::Subcommand)]
pub enum PlaceCommand {
    /// Name access points from a CSV or XLSX file with the columns BSSID, Name and Site
    #[command(after_help = "Example:\n  quayvox ctl place import access-points.csv")]
    Import {
        file: PathBuf,
        /// Also remove the name of each BSSID that the file lacks
        #[arg(long)]
        replace: bool,
        /// The worksheet, if several have these columns
        #[arg(long, value_name = "NAME")]
        sheet: Option<String>,
    },
    /// List the named access points
    #[command(after_help = "Example:\n  quayvox ctl place list")]
    List,
}

pub async fn run_command(command: PlaceCommand, context: &Context) -> anyhow::Result<()> {
    match command {
        PlaceCommand::Import { file, replace, sheet } => {
            let query = PlaceImportQuery { key: context.key.clone(), replace, sheet };
            let request =
                build_upload(context, "/v1/places/import", &file, &serde_json::to_value(query)?)?;
            let format_result = |PlaceImport { imported_count, total_count }: &PlaceImport| {
                format!("imported {imported_count} BSSIDs; {total_count} have names")
            };
            context.print_response(request, format_result).await
        }
        PlaceCommand::List => {
            let format_places = |places: &Vec<Place>| {
                let rows =
                    places.iter().cloned().map(|place| [place.site, place.name, place.bssid]);
                format_table(["SITE", "NAME", "BSSID"], rows)
            };
            context.print_response(Request::get("/v1/places"), format_places).await
        }
    }
}
