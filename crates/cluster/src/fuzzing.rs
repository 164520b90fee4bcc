//! Decodes arbitrary bytes as each message and each task.

use insitu_protocol::{
    FEATURE_LEVEL, Hello, Ping, Pong, Query, Task, ToCallee, ToCaller, ToClient, Value, decode,
    encode,
};

/// The entry point of the fuzz target. A message that decodes must encode and decode again.
pub fn decode_every_message(bytes: &[u8]) {
    fn check<T: Value>(bytes: &[u8]) {
        if let Ok(message) = decode::<T>(bytes) {
            assert!(decode::<T>(&encode(&message)).is_ok());
        }
    }
    check::<Hello>(bytes);
    check::<Query>(bytes);
    check::<ToClient>(bytes);
    check::<ToCallee>(bytes);
    check::<ToCaller>(bytes);
    check::<Ping>(bytes);
    check::<Pong>(bytes);
    if let Ok(task) = decode::<Task>(bytes) {
        crate::operators::decode_task(&task, FEATURE_LEVEL).ok();
    }
}
