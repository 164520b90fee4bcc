//! The decoded content of a block.

use insitu_protocol::Frame;

#[derive(Default)]
pub(crate) struct Reply<Output> {
    pub output: Output,
    pub frames: Vec<Frame>,
}

impl<Output> From<Output> for Reply<Output> {
    fn from(output: Output) -> Self {
        Reply {
            output,
            frames: Vec::new(),
        }
    }
}
