"""Decodes the characters of the fonts whose codes are not Unicode."""

SYMBOL = {
    **dict(enumerate(" !∀#∃%&∋()∗+,−./0123456789:;<=>?≅ΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ[∴]⊥_", 0x20)),  # noqa: RUF001
    **dict(enumerate("‾αβχδεφγηιϕκλμνοπθρστυϖωξψζ{|}~", 0x60)),
    **dict(enumerate("€ϒ′≤⁄∞ƒ♣♦♥♠↔←↑→↓°±″≥×∝∂•÷≠≡≈…|—↵ℵℑℜ℘⊗⊕∅∩∪⊃⊇⊄⊂⊆∈∉∠∇®©™∏√⋅¬∧∨⇔⇐⇑⇒⇓◊⟨®©™∑", 0xA0)),  # noqa: RUF001
    **dict(enumerate("⟩∫", 0xF1)),
}
# Of the pictographic fonts, only check boxes, bullets and arrows have a meaning in a contract.
SYMBOL_FONTS = {
    "symbol": SYMBOL,
    "wingdings": dict(zip(b" lnopqr\xa7\xa8\xd8\xdf\xe0\xfb\xfc\xfd\xfex", " ●■☐☐☐☐▪☐➢←→✗✓☒☑☒", strict=True)),
    "wingdings 2": dict(zip(b" OPQRST\xa3", " ✗✓☒☑☒☒☐", strict=True)),
}


def decode_symbol(font: str, code: int, default: str = "\N{REPLACEMENT CHARACTER}") -> str:
    """Returns the character that `font` displays for `code`, to which Word may have added 0xF000."""
    return SYMBOL_FONTS.get(font.lower(), {}).get(code - 0xF000 if code >= 0xF000 else code, default)


def decode_symbols(font: str, text: str) -> str:
    """Returns `text` as `font` displays it."""
    if font.lower() not in SYMBOL_FONTS:
        return text
    return "".join(item if item.isspace() else decode_symbol(font, ord(item), item) for item in text)
