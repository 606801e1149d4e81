//! Checks an uploaded site plan, and reduces a large one, since each backup and checkpoint holds it.

use std::io::Cursor;

use bytes::Bytes;
use image::codecs::jpeg::JpegEncoder;
use image::{DynamicImage, ImageDecoder, ImageError, ImageFormat, ImageReader, Limits, Rgb};
use quayvox_control::PlanImage;

pub const MAX_UPLOAD_SIZE: usize = 32 << 20;
/// A larger raster image is reduced, and a larger SVG is refused.
const MAX_STORED_SIZE: usize = 3 << 20;
const MAX_STORED_DIMENSION: u32 = 4096;
/// Of the decoded pixels. An A1 sheet at 300 dpi has 280 MB.
const MAX_DECODED_SIZE: u64 = 384 << 20;
const JPEG_QUALITY: u8 = 85;
const SVG_NAMESPACE: &str = "http://www.w3.org/2000/svg";

#[derive(Debug, thiserror::Error)]
pub enum PlanImageError {
    #[error("an image has at most {MAX_UPLOAD_SIZE} bytes, got {0}")]
    TooLarge(usize),
    #[error("an SVG image has at most {MAX_STORED_SIZE} bytes, got {0}; export it as PNG")]
    SvgTooLarge(usize),
    #[error(
        "the image has over {MAX_DECODED_SIZE} bytes of pixels; export it at a lower resolution"
    )]
    TooManyPixels,
    #[error("the file is not a PNG, JPEG, WebP or SVG image; export a PDF or a drawing as PNG")]
    UnknownFormat,
    #[error("the image is damaged or incomplete ({0})")]
    Damaged(String),
}

impl From<ImageError> for PlanImageError {
    fn from(error: ImageError) -> Self {
        match error {
            ImageError::Limits(_) => Self::TooManyPixels,
            _ => Self::Damaged(error.to_string().trim().into()),
        }
    }
}

/// An SVG keeps any script. The console shows it in an `<img>`, which runs none, and the API serves
/// it in a sandbox.
pub fn prepare_image(file: Bytes) -> Result<PlanImage, PlanImageError> {
    if file.len() > MAX_UPLOAD_SIZE {
        return Err(PlanImageError::TooLarge(file.len()));
    }
    match image::guess_format(&file) {
        Ok(format) if format.reading_enabled() => prepare_raster(file, format),
        _ => check_svg(&file)
            .map(|()| PlanImage { content_type: "image/svg+xml".into(), data: file }),
    }
}

fn check_svg(file: &[u8]) -> Result<(), PlanImageError> {
    let text = str::from_utf8(file).ok().filter(|text| text.contains("<svg"));
    let text = text.ok_or(PlanImageError::UnknownFormat)?;
    if file.len() > MAX_STORED_SIZE {
        return Err(PlanImageError::SvgTooLarge(file.len()));
    }
    let (mut reader, mut depth, mut has_root) = (quick_xml::NsReader::from_str(text), 0, false);
    loop {
        use quick_xml::events::Event;
        use quick_xml::name::{Namespace, ResolveResult};
        let (namespace, event) = (reader.read_resolved_event())
            .map_err(|error| PlanImageError::Damaged(error.to_string()))?;
        if let Event::Start(element) | Event::Empty(element) = &event
            && depth == 0
        {
            let is_svg = namespace == ResolveResult::Bound(Namespace(SVG_NAMESPACE))
                && element.local_name().as_ref() == "svg";
            if !is_svg || std::mem::replace(&mut has_root, true) {
                return Err(PlanImageError::UnknownFormat);
            }
        }
        match event {
            Event::Start(_) => depth += 1,
            Event::End(_) => depth -= 1,
            Event::Eof if depth == 0 && has_root => return Ok(()),
            Event::Eof => {
                return Err(PlanImageError::Damaged("the svg element does not end".into()));
            }
            _ => {}
        }
    }
}

/// Returns whether a JPEG file lacks its end marker, in which case the decoder fills the rest with grey.
fn is_truncated_jpeg(file: &[u8]) -> bool {
    const END_OF_IMAGE: [u8; 2] = [0xff, 0xd9];
    // Application segments may hold a thumbnail, with an end marker of its own.
    let mut rest = file.get(2..).unwrap_or_default();
    while let [0xff, 0xe0..=0xef, high, low, ..] = *rest {
        rest = rest.get(2 + usize::from(u16::from_be_bytes([high, low]))..).unwrap_or_default();
    }
    !rest.windows(2).any(|marker| marker == END_OF_IMAGE)
}

fn prepare_raster(file: Bytes, format: ImageFormat) -> Result<PlanImage, PlanImageError> {
    if format == ImageFormat::Jpeg && is_truncated_jpeg(&file) {
        return Err(PlanImageError::Damaged("it has no end marker".into()));
    }
    let mut decoder = ImageReader::with_format(Cursor::new(&file), format).into_decoder()?;
    let mut limits = Limits::default();
    limits.max_alloc = Some(MAX_DECODED_SIZE);
    limits.reserve(decoder.total_bytes())?;
    decoder.set_limits(limits)?;
    let orientation = decoder.orientation()?;
    let mut image = DynamicImage::from_decoder(decoder)?;
    let mut dimension = image.width().max(image.height());
    if file.len() <= MAX_STORED_SIZE && dimension <= MAX_STORED_DIMENSION {
        return Ok(PlanImage { content_type: format.to_mime_type().into(), data: file });
    }
    dimension = dimension.min(MAX_STORED_DIMENSION);
    loop {
        image = image.thumbnail(dimension, dimension);
        let data = encode_jpeg(image.clone(), orientation)?;
        if data.len() <= MAX_STORED_SIZE {
            return Ok(PlanImage { content_type: "image/jpeg".into(), data: data.into() });
        }
        dimension = dimension * 3 / 4;
    }
}

/// Transparent pixels become white, as the console shows them.
fn encode_jpeg(
    mut image: DynamicImage,
    orientation: image::metadata::Orientation,
) -> Result<Vec<u8>, ImageError> {
    image.apply_orientation(orientation);
    let image = image.into_rgba8();
    let opaque = image::RgbImage::from_fn(image.width(), image.height(), |x, y| {
        let [red, green, blue, alpha] = image[(x, y)].0.map(u16::from);
        Rgb([red, green, blue].map(|value| (255 - (255 - value) * alpha / 255) as u8))
    });
    let mut data = Vec::new();
    JpegEncoder::new_with_quality(&mut data, JPEG_QUALITY).encode_image(&opaque)?;
    Ok(data)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_image(image: impl Into<DynamicImage>, format: ImageFormat) -> Bytes {
        let mut file = Cursor::new(Vec::new());
        image.into().write_to(&mut file, format).unwrap();
        file.into_inner().into()
    }

    fn build_gradient() -> image::RgbImage {
        image::RgbImage::from_fn(200, 100, |x, y| Rgb([x as u8, y as u8, (x * y) as u8]))
    }

    #[test]
    fn stores_a_small_image_unchanged() {
        let svg = "\u{feff}<?xml version='1.0'?><!DOCTYPE svg><svg xmlns='http://www.w3.org/2000/svg'><g/></svg>\n";
        let rasters = [ImageFormat::Png, ImageFormat::Jpeg, ImageFormat::WebP]
            .map(|format| (encode_image(build_gradient(), format), format.to_mime_type()));
        for (file, content_type) in rasters.into_iter().chain([(svg.into(), "image/svg+xml")]) {
            let stored = prepare_image(file.clone()).unwrap();
            assert_eq!((stored.data, stored.content_type.as_str()), (file, content_type));
        }
    }

    #[test]
    fn reduces_a_wide_transparent_image_to_a_white_one() {
        let stored = prepare_image(encode_image(image::RgbaImage::new(8192, 64), ImageFormat::Png));
        let image = image::load_from_memory(&stored.unwrap().data).unwrap().into_rgb8();
        assert_eq!((image.dimensions(), image[(9, 9)]), ((4096, 32), Rgb([255; 3])));
    }

    #[test]
    fn a_corrupted_file_is_rejected_or_decodes() {
        use rand::{RngExt, SeedableRng};
        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        for format in [ImageFormat::Png, ImageFormat::Jpeg, ImageFormat::WebP] {
            let file = encode_image(build_gradient(), format);
            for _ in 0..100 {
                let mut bytes = file.to_vec();
                bytes[rng.random_range(2..100)] = rng.random();
                bytes.truncate(rng.random_range(0..2 * file.len()));
                if let Ok(stored) = prepare_image(bytes.into()) {
                    image::load_from_memory(&stored.data).unwrap();
                }
            }
        }
    }

    #[test]
    fn rejects_truncated_and_foreign_files() {
        let truncated = [ImageFormat::Png, ImageFormat::Jpeg, ImageFormat::WebP].map(|format| {
            let file = encode_image(build_gradient(), format);
            file.slice(..file.len() * 9 / 10)
        });
        let svg = Bytes::from("<svg xmlns='http://www.w3.org/2000/svg'><g></g>");
        for (index, file) in truncated.into_iter().chain([svg]).enumerate() {
            assert!(matches!(prepare_image(file), Err(PlanImageError::Damaged(_))), "file {index}");
        }
        for file in ["", "%PDF-1.7", "<html><svg/></html>", "<svg/>", "GIF89a"] {
            assert!(matches!(prepare_image(file.into()), Err(PlanImageError::UnknownFormat)));
        }
    }
}
