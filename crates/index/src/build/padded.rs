//! Values that can be read past their end, so that loads of a fixed size need no case for short values.

/// How many bytes after a value can be read. Their content is arbitrary.
pub const PADDING_BYTES: usize = 64;

#[derive(Clone, Copy)]
pub struct Padded<'a> {
    /// The value and at least [`PADDING_BYTES`] more.
    bytes: &'a [u8],
    text: &'a [u8],
}

impl<'a> Padded<'a> {
    /// Borrows the padding from `buffer` if `text` lies in it, and otherwise copies `text` to `scratch`.
    #[inline(always)]
    pub fn new(text: &'a [u8], buffer: &'a [u8], scratch: &'a mut Vec<u8>) -> Padded<'a> {
        let offset = text.as_ptr().addr().wrapping_sub(buffer.as_ptr().addr());
        let bytes = buffer
            .get(offset..)
            .and_then(|rest| rest.get(..text.len() + PADDING_BYTES));
        Padded {
            bytes: bytes.unwrap_or_else(|| copy_with_padding(text, scratch)),
            text,
        }
    }

    #[inline(always)]
    pub fn get_text(self) -> &'a [u8] {
        self.text
    }

    /// The `N` bytes from `index` on. `index` is at most the length, and `N` at most [`PADDING_BYTES`].
    #[inline(always)]
    pub fn load<const N: usize>(self, index: usize) -> &'a [u8; N] {
        self.bytes[index..index + N]
            .try_into()
            .expect("the range has N bytes")
    }

    /// The first `length` of the 16 bytes from `index` on, and then zeros. `length` is from -32 to 32.
    #[inline(always)]
    pub fn load_exact(self, index: usize, length: isize) -> u128 {
        static MASKS: [[u8; PADDING_BYTES]; 2] = [[u8::MAX; PADDING_BYTES], [0; PADDING_BYTES]];
        let masks = Padded {
            bytes: MASKS.as_flattened(),
            text: &[],
        };
        let mask = masks.load(PADDING_BYTES.wrapping_sub_signed(length));
        u128::from_le_bytes(*self.load(index)) & u128::from_le_bytes(*mask)
    }

    pub fn split_at(self, index: usize) -> (Padded<'a>, Padded<'a>) {
        let (first, second) = self.text.split_at(index);
        (
            Padded {
                text: first,
                ..self
            },
            Padded {
                bytes: &self.bytes[index..],
                text: second,
            },
        )
    }
}

#[inline(never)]
fn copy_with_padding<'a>(text: &[u8], scratch: &'a mut Vec<u8>) -> &'a [u8] {
    let length = text.len() + PADDING_BYTES;
    if scratch.len() < length {
        scratch.resize(length, 0);
    }
    scratch[..text.len()].copy_from_slice(text);
    &scratch[..length]
}
