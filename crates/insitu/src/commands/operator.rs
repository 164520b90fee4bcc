//! The arguments that `insitu node` and `insitu user` share.

use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Arguments<Action: clap::Subcommand> {
    /// The directory that `insitu init` wrote
    #[arg(
        long,
        value_name = "DIR",
        global = true,
        default_value = ".",
        env = "INSITU_DIR"
    )]
    pub dir: PathBuf,

    #[command(subcommand)]
    pub action: Action,
}
