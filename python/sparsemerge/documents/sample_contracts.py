"""Generates fictional contracts for the demo and the tests. They are not legal documents."""

import random
import re
from collections.abc import Iterator
from pathlib import Path

from sparsemerge.documents.contracts import Contract

# In a template, [a|b] is a random choice, and {first} and {second} are the parties.
PREAMBLE = (
    "This {title} Agreement (the Agreement) is [made|entered into|concluded] as of {date} by and between "
    "{first_name}, a {state} [corporation|limited liability company] (the {first}), and {second_name} (the {second}). "
    "In consideration of the mutual covenants set out below, the parties agree as follows."
)
COMMON_CLAUSES = (
    "Term. This Agreement commences on the Effective Date and continues for [one|two|three|five] years, unless "
    "terminated earlier. It renews for successive one-year terms unless either party objects {days} days in advance.",
    "Termination. Either party may terminate this Agreement [by written notice|with immediate effect] if the other "
    "party commits a material breach and fails to [cure|remedy] it within {days} days after receiving notice.",
    "Payment. The {second} shall pay each undisputed invoice within {days} days of receipt. Overdue amounts bear "
    "interest at [one|one and a half|two] percent per month, or the highest lawful rate if that is lower.",
    "Confidentiality. Each party shall [hold|keep] the Confidential Information of the other in strict confidence, "
    "and shall use it solely to perform this Agreement. This obligation survives for [three|five|seven] years.",
    "Liability. Neither party is liable for [indirect|incidental|special] or consequential damages. The aggregate "
    "liability of the {first} shall not exceed {amount}, except in cases of fraud or gross negligence.",
    "Indemnification. The {first} shall defend, indemnify and hold harmless the {second} from all third-party "
    "[claims|actions|losses] arising out of its [negligence|willful misconduct|breach of this Agreement].",
    "Assignment. The {second} shall not assign or [transfer|delegate] this Agreement without the prior written "
    "consent of the {first}, which shall not be unreasonably [withheld|withheld or delayed].",
    "Governing Law. This Agreement is governed by the laws of the State of {state}. Any dispute shall be "
    "[finally settled by binding arbitration|submitted to the exclusive jurisdiction of its courts].",
)
# Each type has the roles of its two parties, and its own clauses.
CONTRACT_TYPES = {
    "License": (
        ("Licensor", "Licensee"),
        "Grant. The Licensor grants the Licensee [an exclusive|a non-exclusive], non-transferable license to "
        "[use|reproduce|distribute] the Licensed Software in the Territory. All other rights are reserved.",
        "Royalties. The Licensee shall pay a royalty of [four|six|nine] percent of Net Sales, and at least {amount} "
        "per year. The Licensor may audit the records of the Licensee on {days} days of notice.",
    ),
    "Supply": (
        ("Supplier", "Buyer"),
        "Delivery. The Supplier shall deliver the Products within {days} days after each purchase order. Title and "
        "risk of loss pass to the Buyer upon [delivery to the carrier|arrival at the facility of the Buyer].",
        "Warranty. The Supplier warrants that the Products conform to the Specifications and are free from defects. "
        "The Buyer may reject nonconforming Products, which the Supplier shall [replace|repair|refund] promptly.",
    ),
    "Consulting": (
        ("Consultant", "Client"),
        "Services. The Consultant shall perform the Services in each Statement of Work in a [professional|diligent] "
        "manner, as an independent contractor and not as an employee of the Client, for a fee of {amount}.",
        "Work Product. The Consultant assigns to the Client all right, title and interest in the Deliverables, "
        "including all [copyrights|patents|intellectual property rights], upon payment in full.",
    ),
    "Lease": (
        ("Landlord", "Tenant"),
        "Rent. The Tenant shall pay base rent of {amount} per [month|quarter], in advance and without set-off, and "
        "a security deposit that the Landlord shall return within {days} days after the Tenant vacates the Premises.",
        "Maintenance. The Tenant shall keep the Premises in good repair, ordinary wear and tear excepted, and shall "
        "make no [alterations|structural changes] without the consent of the Landlord.",
    ),
}
COMPANY = "[Alder|Basalt|Corvid|Dunmore|Elmwick|Fenwright] [Systems|Holdings|Logistics|Laboratories] [Inc.|LLC|Ltd.]"


def generate_contracts(contract_count: int, seed: int = 0) -> Iterator[Contract]:
    """Yields contracts of about 300 words, cycling through the types."""
    generator = random.Random(seed)
    for index in range(contract_count):
        title = list(CONTRACT_TYPES)[index % len(CONTRACT_TYPES)]
        (first, second), *own_clauses = CONTRACT_TYPES[title]
        clauses = [*own_clauses, *generator.sample(COMMON_CLAUSES, 6)]
        generator.shuffle(clauses)
        template = "\n\n".join([PREAMBLE, *(f"{number}. {clause}" for number, clause in enumerate(clauses, start=1))])
        text = template.format(
            title=title,
            first=first,
            second=second,
            first_name=COMPANY,
            second_name=COMPANY,
            state=generator.choice(["Delaware", "New York", "California", "Texas"]),
            date=f"[March|June|September|December] {generator.randint(1, 28)}, {generator.randint(2010, 2025)}",
            days="[fifteen (15)|thirty (30)|sixty (60)|ninety (90)]",
            amount=f"${generator.randint(5, 900)},000",
        )
        text = re.sub(r"\[(.*?)\]", lambda match: generator.choice(match[1].split("|")), text)
        yield Contract(text, f"{title.lower()}-{index:04d}", title.lower())


def write_contracts(directory: Path, contract_count: int, seed: int = 0) -> None:
    """Writes one .txt file per contract, in one subdirectory per type."""
    for contract in generate_contracts(contract_count, seed):
        path = directory / contract.type / f"{contract.identifier}.txt"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(contract.text, encoding="utf-8")
