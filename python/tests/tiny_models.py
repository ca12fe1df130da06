"""Randomly initialized models and a tokenizer that need no download."""

from pathlib import Path

import torch
from peft import LoraConfig, PeftModel, get_peft_model
from tokenizers import ByteLevelBPETokenizer
from transformers import AutoModelForCausalLM, GPT2Config, GPT2LMHeadModel, PreTrainedTokenizerFast

from sparsemerge.documents.sample_contracts import generate_contracts

VOCABULARY_SIZE = 512
SIZES = {
    "vocab_size": VOCABULARY_SIZE,
    "hidden_size": 32,
    "intermediate_size": 64,
    "num_hidden_layers": 2,
    "num_attention_heads": 2,
    "num_key_value_heads": 1,
}
CHAT_TEMPLATE = (
    "{% for message in messages %}{{ message.role }}:\n{{ message.content }}<end>{% endfor %}"
    "{% if add_generation_prompt %}assistant:\n{% endif %}"
)


def save_base_model(directory: Path, seed: int = 0, vocabulary_size: int = VOCABULARY_SIZE) -> Path:
    """Saves a two-layer GPT-2 with a tokenizer trained on sample contracts."""
    encoder = ByteLevelBPETokenizer()
    texts = [contract.text for contract in generate_contracts(20)]
    encoder.train_from_iterator(texts, vocabulary_size, show_progress=False, special_tokens=["<end>"])
    PreTrainedTokenizerFast(
        tokenizer_object=encoder._tokenizer, eos_token="<end>", chat_template=CHAT_TEMPLATE
    ).save_pretrained(directory)
    torch.manual_seed(seed)
    config = GPT2Config(
        vocab_size=VOCABULARY_SIZE,
        n_embd=64,
        n_layer=2,
        n_head=2,
        bos_token_id=0,
        eos_token_id=0,
        initializer_range=0.1,
    )
    GPT2LMHeadModel(config).save_pretrained(directory)
    return directory


def create_model(
    base_directory: Path, dtype: torch.dtype = torch.float32, adapter_name: str = "default", **lora_options: object
) -> PeftModel:
    """Returns the base model with a LoRA adapter, both in `dtype`, in evaluation mode."""
    options = {"r": 8, "target_modules": "all-linear", "task_type": "CAUSAL_LM", **lora_options}
    base_model = AutoModelForCausalLM.from_pretrained(base_directory, dtype=dtype)
    return get_peft_model(base_model, LoraConfig(**options), adapter_name, autocast_adapter_dtype=False).eval()
