//! The words of timestamps.

use super::WordTable;

/// In English, German, French, Spanish, Italian, Portuguese, Dutch, the Nordic languages, Polish, Czech, Turkish
/// and Russian.
#[rustfmt::skip]
pub static MONTHS: WordTable<u8> = WordTable::new(&[
    (1, "jan january januar jän jänner janv janvier ene enero gen gennaio janeiro januari tammi sty led oca
         янв Янв января"),
    (2, "feb february februar fév févr février febrero febbraio fev fevereiro februari helmi lut úno şub Şub
         фев Фев февр февраля"),
    (3, "mar march mär märz mrz mars marzo março mrt maart marts maalis bře мар Мар марта"),
    (4, "apr april avr avril abr abril aprile huhti kwi dub nis апр Апр апреля"),
    (5, "may mai mayo mag maggio maio mei maj touko kvě май Май мая"),
    (6, "jun june juni juin junio giu giugno junho kesä cze čen haz июн Июн июня"),
    (7, "jul july juli juil juill juillet julio lug luglio julho heinä lip čec tem июл Июл июля"),
    (8, "aug august août aoû ago agosto augustus augusti elo sie srp ağu авг Авг августа"),
    (9, "sep sept september septembre septiembre set settembre setembro syys wrz zář eyl сен Сен сент сентября"),
    (10, "oct october okt oktober octobre octubre ott ottobre out outubro loka paź říj eki окт Окт октября"),
    (11, "nov november novembre noviembre novembro marras lis kas ноя Ноя нояб ноября"),
    (12, "dec december dez dezember déc décembre dic diciembre dicembre dezembro des desember joulu gru pro ara
          дек Дек декабря"),
]);

/// In English, German, French, Spanish, Italian, Portuguese, Dutch, Swedish and Russian.
pub static WEEKDAYS: WordTable<()> = WordTable::new(&[(
    (),
    "mon tue wed thu fri sat sun monday tuesday wednesday thursday friday saturday sunday mo di mi do fr sa so
     lun mar mer jeu ven sam dim mié jue vie sáb dom gio sab seg ter qua qui sex ma wo vr za zo
     mån tis ons tor fre lör sön Пн Вт Ср Чт Пт Сб Вс",
)]);

/// What follows the year, the month and the day in Chinese, Japanese and Korean.
pub const DATE_UNITS: [[&str; 2]; 3] = [["年", "년"], ["月", "월"], ["日", "일"]];

/// After these words, a timestamp is one that a sentence mentions.
pub static MENTION_WORDS: WordTable<()> = WordTable::new(&[(
    (),
    "at on for to from by since until till before after between and of is was as than expires expired expiry
     expiration deadline due next last built build created modified updated scheduled version",
)]);

/// Abbreviations with their usual offset in minutes. Where one has several meanings (CST, IST), the
/// source's time zone decides if it uses that abbreviation.
#[rustfmt::skip]
pub const ABBREVIATIONS: [(&str, i32); 65] = [
    ("UTC", 0), ("GMT", 0), ("WET", 0), ("WEST", 60), ("BST", 60), ("CET", 60), ("CEST", 120), ("MET", 60),
    ("MEST", 120), ("EET", 120), ("EEST", 180), ("MSK", 180), ("SAST", 120), ("IDT", 180), ("PKT", 300),
    ("IST", 330), ("WIB", 420), ("HKT", 480), ("SGT", 480), ("AWST", 480), ("JST", 540), ("KST", 540),
    ("ACST", 570), ("ACDT", 630), ("AEST", 600), ("AEDT", 660), ("NZST", 720), ("NZDT", 780),
    ("NST", -210), ("NDT", -150), ("BRT", -180), ("ADT", -180), ("EST", -300), ("EDT", -240),
    ("CST", -360), ("CDT", -300), ("MST", -420), ("MDT", -360), ("PST", -480), ("PDT", -420),
    ("AKST", -540), ("AKDT", -480), ("HST", -600), ("WAT", 60), ("CAT", 120), ("EAT", 180), ("ICT", 420),
    ("PHT", 480),
    ("AST", -240), ("WITA", 480), ("WIT", 540), ("ChST", 600), ("SST", -660), ("HDT", -540), ("MEZ", 60),
    ("MESZ", 120), ("TRT", 180), ("IRST", 210), ("UZT", 300),
    ("MYT", 480), ("UYT", -180), ("BRST", -120),
    ("CLST", -180), ("FJT", 720), ("PGT", 600),
];

/// The abbreviations that the tz database has, or had until lately, for zones with different offsets.
pub const SHARED_ABBREVIATIONS: [&str; 8] =
    ["IST", "CST", "CDT", "PST", "BST", "AST", "ADT", "SST"];

/// The abbreviations that are also words or common acronyms.
pub const WORD_ABBREVIATIONS: [&str; 12] = [
    "WET", "WEST", "MET", "ADT", "IDT", "CAT", "EAT", "WAT", "ICT", "AST", "WIT", "SST",
];

/// Abbreviations, with their offset in minutes, that are more often the name of a component.
#[rustfmt::skip]
pub const AMBIGUOUS_ABBREVIATIONS: [(&str, i32); 27] = [
    ("GST", 240), ("NPT", 345), ("BOT", -240), ("ART", -180), ("COT", -300), ("PET", -300), ("VET", -240),
    ("CLT", -240), ("GYT", -240), ("SRT", -180), ("AFT", 270), ("MMT", 390), ("BTT", 360), ("BDT", 360),
    ("BNT", 480), ("AZT", 240), ("MVT", 300), ("MUT", 240), ("TJT", 300), ("TMT", 300), ("KGT", 360),
    ("SAMT", 240), ("YEKT", 300), ("OMST", 360), ("KRAT", 420), ("IRKT", 480), ("VLAT", 600),
];

/// The English names that Java and Windows spell out, without their last word, `Time`. Each has its offset in minutes.
/// `Arabian Standard` is left out: it is +03:00 in Java, and +04:00 on Windows.
#[rustfmt::skip]
pub const LONG_ZONE_NAMES: [(&str, i32); 54] = [
    ("Coordinated Universal", 0), ("Greenwich Mean", 0), ("British Summer", 60), ("Irish Standard", 60),
    ("Western European Standard", 0), ("Western European", 0), ("Western European Summer", 60),
    ("Central European Standard", 60), ("Central European", 60), ("Central European Summer", 120),
    ("Eastern European Standard", 120), ("Eastern European", 120), ("Eastern European Summer", 180),
    ("Moscow Standard", 180), ("Israel Standard", 120), ("Israel Daylight", 180), ("South Africa Standard", 120),
    ("West Africa Standard", 60), ("East Africa", 180), ("Gulf Standard", 240),
    ("Pakistan Standard", 300), ("India Standard", 330), ("Western Indonesia", 420), ("China Standard", 480),
    ("Hong Kong Standard", 480), ("Taipei Standard", 480), ("Singapore Standard", 480), ("Philippine Standard", 480),
    ("Japan Standard", 540), ("Korean Standard", 540), ("Korea Standard", 540),
    ("Australian Western Standard", 480), ("Australian Central Standard", 570), ("Australian Central Daylight", 630),
    ("Australian Eastern Standard", 600), ("Australian Eastern Daylight", 660),
    ("New Zealand Standard", 720), ("New Zealand Daylight", 780), ("Brasilia Standard", -180),
    ("Argentina Standard", -180), ("Colombia Standard", -300), ("Atlantic Standard", -240), ("Atlantic Daylight", -180),
    ("Eastern Standard", -300), ("Eastern Daylight", -240), ("Central Standard", -360), ("Central Daylight", -300),
    ("Mountain Standard", -420), ("Mountain Daylight", -360), ("Pacific Standard", -480), ("Pacific Daylight", -420),
    ("Alaska Standard", -540), ("Alaska Daylight", -480), ("Hawaii Standard", -600),
];

/// The first parts of IANA zone names.
#[rustfmt::skip]
pub const ZONE_AREAS: [&str; 16] = [
    "Africa", "America", "Antarctica", "Arctic", "Asia", "Atlantic", "Australia", "Brazil", "Canada", "Chile", "Etc",
    "Europe", "Indian", "Mexico", "Pacific", "US",
];

/// The IANA names that have no area, and that are not in [`ABBREVIATIONS`].
#[rustfmt::skip]
pub const ZONES_WITHOUT_AREA: [&str; 32] = [
    "CST6CDT", "Cuba", "EST5EDT", "Egypt", "Eire", "GB", "GB-Eire", "Greenwich", "Hongkong", "Iceland", "Iran", "Israel",
    "Jamaica", "Japan", "Kwajalein", "Libya", "MST7MDT", "NZ", "NZ-CHAT", "Navajo", "PRC", "PST8PDT", "Poland",
    "Portugal", "ROC", "ROK", "Singapore", "Turkey", "UCT", "Universal", "W-SU", "Zulu",
];

/// The time units that belong to the number of a pair although a space precedes them.
pub const SPACED_UNITS: [&str; 17] = [
    "ns",
    "nanoseconds",
    "us",
    "µs",
    "μs",
    "microseconds",
    "ms",
    "msec",
    "millis",
    "milliseconds",
    "s",
    "sec",
    "secs",
    "seconds",
    "min",
    "mins",
    "minutes",
];
