"""The member's comparison of the base model, training alone, the consortium's version and its adaptation."""

import json
import math
import statistics
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure
from scipy import stats

from sparsemerge.training.run_record import RunRecord

FORMAT_VERSION = 1
MODEL_LABELS = {
    "base": "Base model",
    "alone": "Trained alone",
    "consortium": "Consortium",
    "adapted": "Consortium, adapted",
}


def create_report(record: RunRecord, results: dict[str, dict[str, Any]]) -> dict[str, Any]:
    """Summarizes the result of adapt_to_corpus.

    `difference_margin` is half of the 95% confidence interval of a model's loss minus the adapted version's.
    """
    adapted_losses = results["adapted"]["contract_losses"]
    contract_count = len(adapted_losses)

    def summarize_model(result: dict[str, Any]) -> dict[str, Any]:
        losses, margin = result["contract_losses"], None
        if contract_count > 1:
            deviation = statistics.stdev(loss - adapted for loss, adapted in zip(losses, adapted_losses, strict=True))
            margin = float(stats.t.ppf(0.975, contract_count - 1)) * deviation / math.sqrt(contract_count)
        return {"loss": statistics.fmean(losses), "difference_margin": margin, "step_count": result["step_count"]}

    return {
        "format_version": FORMAT_VERSION,
        "run_id": record.run_id,
        "version": record.version,
        "test_contract_count": contract_count,
        "models": {name: summarize_model(results[name]) for name in MODEL_LABELS if name in results},
    }


def write_report(report: dict[str, Any], output_directory: Path) -> None:
    """Writes report.json and report.png."""
    (output_directory / "report.json").write_text(json.dumps(report, indent=1))
    models = report["models"]
    figure = Figure(figsize=(7, 3), layout="constrained")
    axes = figure.subplots()
    colors = ["tab:blue" if name == "adapted" else "silver" for name in models]
    bars = axes.barh(
        [MODEL_LABELS[name] for name in models], [model["loss"] for model in models.values()], color=colors
    )
    axes.bar_label(bars, fmt="%.3f", padding=3)
    axes.invert_yaxis()
    axes.margins(x=0.12)
    title = f"Version {report['version']} on {report['test_contract_count']} of your held-out contracts"
    axes.set(title=title, xlabel="Loss (nats per token; lower is better)")
    figure.savefig(output_directory / "report.png", dpi=150)


def format_report(report: dict[str, Any]) -> str:
    """Returns a table of the losses."""
    lines = [f"{'':20}{'Loss':>7}  Minus adapted, with 95% confidence over {report['test_contract_count']} contracts"]
    for name, model in report["models"].items():
        line = f"{MODEL_LABELS[name]:20}{model['loss']:7.3f}"
        if name != "adapted":
            margin = "unknown" if model["difference_margin"] is None else f"{model['difference_margin']:.3f}"
            line += f"  {model['loss'] - report['models']['adapted']['loss']:+.3f} +/- {margin}"
        lines.append(line)
    return "\n".join(lines)
