//! Writes the voice module and its JavaScript bindings. Unlike `wasm-bindgen-cli`, this always has
//! the version in the lock file.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args_os().collect();
    let [_, input_path, output_directory] = &arguments[..] else {
        return Err("usage: generate_bindings INPUT_PATH OUTPUT_DIRECTORY".into());
    };
    let mut generator = wasm_bindgen_cli_support::Bindgen::new();
    generator.input_path(input_path).out_name("engine").web(true)?.omit_default_module_path(false);
    Ok(generator.typescript(false).remove_name_section(true).generate(output_directory)?)
}
