//! Numbers, lists, durations, networks and field names, read with regexes.

use super::text::compile_constant;
use regex::Regex;
use std::net::Ipv4Addr;
use std::sync::LazyLock;

static LIST: LazyLock<Regex> =
    LazyLock::new(|| compile_constant(r"^[0-9-][^ ]*((, | : )[0-9-][^ ]*)+$"));
static ADDRESS_LIST: LazyLock<Regex> =
    LazyLock::new(|| compile_constant(r"^[^ ]*:[^ ]*((, | : )[^ ]+)+$"));
static LIST_SEPARATOR: LazyLock<Regex> = LazyLock::new(|| compile_constant(", | : "));
static DURATION_PART: LazyLock<Regex> =
    LazyLock::new(|| compile_constant(r"([0-9.]+) ?(ns|us|µs|ms|s|m|h)"));
static ADDRESS: LazyLock<Regex> =
    LazyLock::new(|| compile_constant(r"[[:alnum:]]+(\.[[:alnum:]]+)+"));

/// The elements of `value` if it is a list, and else the value.
pub fn list_elements(value: &[u8]) -> Vec<&[u8]> {
    match str::from_utf8(value) {
        Ok(text) if text.contains(' ') && (LIST.is_match(text) || ADDRESS_LIST.is_match(text)) => {
            LIST_SEPARATOR.split(text).map(str::as_bytes).collect()
        }
        _ => vec![value],
    }
}

pub fn is_address_list(value: &[u8]) -> bool {
    str::from_utf8(value).is_ok_and(|text| ADDRESS_LIST.is_match(text))
}

pub fn parse_number(value: &[u8]) -> Option<f64> {
    let number: f64 = str::from_utf8(value).ok()?.parse().ok()?;
    number.is_finite().then_some(number)
}

fn get_unit_nanoseconds(unit: &str) -> Option<f64> {
    let units = [
        ("ns", 1.0),
        ("us", 1e3),
        ("µs", 1e3),
        ("ms", 1e6),
        ("s", 1e9),
        ("m", 6e10),
        ("h", 3.6e12),
    ];
    units
        .into_iter()
        .find(|(name, _)| *name == unit)
        .map(|(_, length)| length)
}

/// A value with a unit, in nanoseconds.
pub fn parse_duration(value: &[u8]) -> Option<f64> {
    let text = str::from_utf8(value).ok()?;
    if text.is_empty() || !DURATION_PART.replace_all(text, "").is_empty() {
        return None;
    }
    let parts = DURATION_PART.captures_iter(text);
    let total: Option<f64> = parts
        .map(|part| Some(part[1].parse::<f64>().ok()? * get_unit_nanoseconds(&part[2])?))
        .sum();
    total.map(f64::round)
}

/// The unit that the field `name` ends with, in nanoseconds.
pub fn get_field_unit(name: &str) -> Option<f64> {
    let (_, unit) = name.rsplit_once('_')?;
    get_unit_nanoseconds(if unit == "seconds" { "s" } else { unit }).filter(|length| *length <= 1e9)
}

/// The first and the last address of the IPv4 network `text`.
pub fn parse_network(text: &str) -> Option<[u32; 2]> {
    let (address, length) = text.split_once('/')?;
    let address = u32::from(address.parse::<Ipv4Addr>().ok()?);
    let host_mask = u32::MAX.unbounded_shr(length.parse().ok()?);
    Some([address & !host_mask, address | host_mask])
}

pub fn list_addresses(value: &[u8]) -> Vec<u32> {
    let text = String::from_utf8_lossy(value);
    let addresses = ADDRESS
        .find_iter(&text)
        .filter_map(|found| found.as_str().parse::<Ipv4Addr>().ok());
    addresses.map(u32::from).collect()
}

/// The form of a field name in which all its spellings are equal.
pub fn normalize_name(name: &[u8]) -> impl Iterator<Item = u8> {
    let bytes = name.strip_prefix(b"@").unwrap_or(name).iter().enumerate();
    let kept = bytes.filter(|(index, byte)| *index == 0 || !b"_-.".contains(byte));
    kept.map(|(_, byte)| byte.to_ascii_lowercase())
}
