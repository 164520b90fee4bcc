//! Values that a browser keeps for the server, and can neither read nor change.

use axum::http::HeaderMap;
use axum::http::header::COOKIE;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use insitu_query::Micros;
use insitu_query::time::SECOND;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A browser drops a cookie of over 4,096 bytes, so a longer value has several, `NAME.0` and so on.
const CHUNK_BYTES: usize = 3_800;
/// Enough for the longest URL that the server accepts, which has 64 KiB.
const MAX_CHUNK_COUNT: usize = 32;
/// Follows the last chunk, since later ones may remain from a longer value.
const TERMINATOR: char = '.';

pub(super) struct Cookies {
    key: LessSafeKey,
    is_secure: bool,
}

impl Cookies {
    pub fn new(key: &[u8; 32], is_secure: bool) -> Cookies {
        let key = UnboundKey::new(&CHACHA20_POLY1305, key).expect("the key has 32 bytes");
        Cookies {
            key: LessSafeKey::new(key),
            is_secure,
        }
    }

    /// The `Set-Cookie` headers that store `value` under `name`.
    pub fn store_value(&self, name: &str, value: &impl Serialize, lifetime: Micros) -> Vec<String> {
        let mut bytes = serde_json::to_vec(value).expect("a value has only string keys");
        let nonce: [u8; NONCE_LEN] = rand::random();
        (self.key)
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::from(name),
                &mut bytes,
            )
            .expect("a value is shorter than 256 GiB");
        let mut text = BASE64_URL_SAFE_NO_PAD.encode([&nonce[..], &bytes].concat());
        text.push(TERMINATOR);
        let chunks = text.as_bytes().chunks(CHUNK_BYTES).enumerate();
        Vec::from_iter(chunks.map(|(index, chunk)| {
            self.format_header(name, index, &String::from_utf8_lossy(chunk), lifetime)
        }))
    }

    /// The `Set-Cookie` headers that remove what `headers` have under `name`.
    pub fn remove_value(&self, headers: &HeaderMap, name: &str) -> Vec<String> {
        let indexes = 0..self.list_chunks(headers, name).count();
        Vec::from_iter(indexes.map(|index| self.format_header(name, index, "", 0)))
    }

    pub fn read_value<T: DeserializeOwned>(&self, headers: &HeaderMap, name: &str) -> Option<T> {
        let text = String::from_iter(self.list_chunks(headers, name));
        let mut bytes = BASE64_URL_SAFE_NO_PAD
            .decode(text.split_once(TERMINATOR)?.0)
            .ok()?;
        let (nonce, sealed) = bytes.split_first_chunk_mut()?;
        let nonce = Nonce::assume_unique_for_key(*nonce);
        serde_json::from_slice(
            self.key
                .open_in_place(nonce, Aad::from(name), sealed)
                .ok()?,
        )
        .ok()
    }

    fn list_chunks<'a>(
        &'a self,
        headers: &'a HeaderMap,
        name: &'a str,
    ) -> impl Iterator<Item = &'a str> {
        // Another application's cookie in the same header need not be ASCII.
        let lists = headers
            .get_all(COOKIE)
            .iter()
            .map(|header| header.as_bytes());
        let pairs = Vec::from_iter(lists.flat_map(|list| list.split(|&byte| byte == b';')));
        (0..MAX_CHUNK_COUNT).map_while(move |index| {
            let prefix = format!("{}=", self.format_name(name, index));
            let chunk =
                (pairs.iter()).find_map(|pair| pair.trim_ascii().strip_prefix(prefix.as_bytes()));
            str::from_utf8(chunk?).ok()
        })
    }

    /// With `__Host-`, no other subdomain can set the cookie.
    fn format_name(&self, name: &str, index: usize) -> String {
        let prefix = if self.is_secure { "__Host-" } else { "" };
        format!("{prefix}insitu-{name}.{index}")
    }

    fn format_header(&self, name: &str, index: usize, chunk: &str, lifetime: Micros) -> String {
        let (name, seconds) = (self.format_name(name, index), lifetime / SECOND);
        let secure = if self.is_secure { "; Secure" } else { "" };
        format!("{name}={chunk}; Max-Age={seconds}; Path=/; HttpOnly; SameSite=Lax{secure}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use axum::http::HeaderValue;

    fn build_headers(set_cookies: &[String]) -> HeaderMap {
        let pairs = set_cookies.iter().map(|it| it.split(';').next().unwrap());
        let list = format!("other=é; {}", Vec::from_iter(pairs).join("; "));
        HeaderMap::from_iter([(COOKIE, HeaderValue::from_bytes(list.as_bytes()).unwrap())])
    }

    #[test]
    fn value_needs_its_key_its_name_and_all_its_chunks() {
        let (cookies, value) = (Cookies::new(&[1; 32], true), "x".repeat(9_000));
        let mut stored = cookies.store_value("a", &value, SECOND);
        assert!(stored.iter().all(|header| header.len() < 4_096));
        let read = |cookies: &Cookies, stored: &[String], name| {
            cookies.read_value::<String>(&build_headers(stored), name)
        };
        assert_eq!(read(&cookies, &stored, "a"), Some(value));
        assert_eq!(read(&Cookies::new(&[2; 32], true), &stored, "a"), None);
        assert_eq!(read(&cookies, &stored[..2], "a"), None);
        let renamed = Vec::from_iter(
            stored
                .iter()
                .map(|it| it.replacen("insitu-a", "insitu-b", 1)),
        );
        assert_eq!(read(&cookies, &renamed, "b"), None);
        stored[0] = cookies.store_value("a", &"short", SECOND).remove(0);
        assert_eq!(read(&cookies, &stored, "a").unwrap(), "short");
    }
}
