// A name matches the text that looks like it, whatever its case, spacing or Unicode form.

// A pattern's length and cost are limited, so the rest of a long name is compared here.
export const MAX_CHARS_SENT = 40;
const MAX_BYTES_SENT = 180;
// RE2 does not fold Turkish letters into i.
const ANY_I = "[iİı]\u0307?";

export const literally = (text) => text.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&");
export const holds = (name, text) => folded(name).includes(folded(text));

// The names that it matches have yet to be tried with `holds`.
export function patternFor(text) {
  const letters = text.normalize("NFC").match(/\s+|\P{M}\p{M}{0,4}|\p{M}/gu) ?? [];
  let pattern = "(?i)";
  for (const piece of letters.slice(0, MAX_CHARS_SENT).map(spellings)) {
    if (new Blob([pattern, piece]).size > MAX_BYTES_SENT) break;
    pattern += piece;
  }
  return pattern;
}

function spellings(letter) {
  if (folded(letter) === " ") return "[ \u00a0\u2000-\u200a\u202f\u3000]+";
  if (folded(letter) === "i") return ANY_I;
  const apart = letter.normalize("NFD");
  return apart === letter ? literally(letter) : `(${literally(letter)}|${literally(apart)})`;
}

function folded(text) {
  const lower = text.toLowerCase().normalize("NFD");
  return lower.replace(/[iı]\u0307?/g, "i").replaceAll("ς", "σ").replace(/\s+/g, " ");
}
