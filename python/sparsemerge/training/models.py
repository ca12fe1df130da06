"""Loads base models and tokenizers."""

import warnings
from typing import Any

import transformers
from peft import LoraConfig, PeftConfig, PeftModel, get_peft_model

from sparsemerge.errors import SparsemergeError

MODEL_CLASS_NAMES = {"CAUSAL_LM": "AutoModelForCausalLM", "SEQ_CLS": "AutoModelForSequenceClassification"}


def create_lora_config(rank: int, task_type: str) -> LoraConfig:
    """Returns LoRA on all linear layers, with a scaling factor of 1 and no dropout."""
    return LoraConfig(r=rank, lora_alpha=rank, target_modules="all-linear", task_type=task_type)


def load_tokenizer(base_model: str) -> transformers.PreTrainedTokenizerBase:
    """Loads the tokenizer of a Hugging Face model name or directory."""
    return _load_pretrained(transformers.AutoTokenizer, base_model)


def load_model(base_model: str, config: PeftConfig, **options: Any) -> PeftModel:
    """Loads a base model with `from_pretrained(**options)`, and adds a newly initialized adapter. Dropout is off."""
    model = _load_pretrained(getattr(transformers, MODEL_CLASS_NAMES[config.task_type]), base_model, **options)
    model.config.use_cache = False
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", message="fan_in_fan_out|The PEFT config's `base_model_name_or_path`")
        return get_peft_model(model, config).eval()


def _load_pretrained(auto_class: Any, base_model: str, **options: Any) -> Any:
    try:
        # The operator chooses the model name, so code from the model's repository must never run at a member.
        return auto_class.from_pretrained(base_model, trust_remote_code=False, **options)
    except (OSError, ValueError) as error:
        raise SparsemergeError(
            f"cannot load the base model {base_model!r}: {error}\n"
            "Without access to huggingface.co, copy the model's directory here and pass it with --base-model"
        ) from error
