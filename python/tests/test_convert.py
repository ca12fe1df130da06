"""`sparsemerge-convert`."""

import shutil
import sys
from pathlib import Path

import peft
import pytest
import torch
import transformers
from consortium import REPOSITORY
from llama_server import compute_log_probabilities, write_base_model
from member_runs import TOKENS
from tiny_models import SIZES, VOCABULARY_SIZE

from sparsemerge.commands.convert import run_conversion
from sparsemerge.errors import SparsemergeError
from sparsemerge.serving.gguf_adapter import ARCHITECTURES

LLAMA_SERVER = shutil.which("llama-server") or shutil.which(REPOSITORY / "bin" / "llama.cpp" / "bin" / "llama-server")


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch, base_directory):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")  # Old releases of PEFT look for a local directory's name on the hub.
    transformers.AutoTokenizer.from_pretrained(base_directory).save_pretrained("base")


@pytest.fixture
def convert_adapter(monkeypatch):
    def run_command(*arguments):
        monkeypatch.setattr(sys, "argv", ["sparsemerge-convert", *arguments])
        run_conversion()

    return run_command


def save_adapter(model_type="llama", is_tied=True, **options):
    sizes = {**SIZES, "num_attention_heads": 4, "num_key_value_heads": 2, "initializer_range": 0.2}
    sizes |= {"gpt2": {"n_inner": 64, "n_positions": 128}, "gemma2": {"head_dim": 8, "query_pre_attn_scalar": 8}}.get(
        model_type, {}
    )
    tokens = {"pad_token_id": 0, "bos_token_id": 0, "eos_token_id": 0}
    config = transformers.AutoConfig.for_model(model_type, **sizes, **tokens, tie_word_embeddings=is_tied)
    transformers.AutoModelForCausalLM.from_config(config).save_pretrained("base")
    base_model = transformers.AutoModelForCausalLM.from_pretrained("base", attn_implementation="eager")
    model = peft.get_peft_model(base_model, peft.LoraConfig(task_type="CAUSAL_LM", init_lora_weights=False, **options))
    model.save_pretrained("exported", save_embedding_layers=False)
    return model.eval()


@pytest.mark.parametrize(
    "options",
    [
        {"target_modules": ["lm_head"]},
        {"target_modules": ["embed_tokens"]},
        {"layer_replication": [(0, 2), (1, 2)]},
        {"target_modules": "all-linear", "use_dora": True},
    ],
    ids=["tied head", "tied embedding", "replicated layer", "DoRA"],
)
def test_merged_model_has_the_logits_of_the_adapter(convert_adapter, options):
    model = save_adapter(**options)

    convert_adapter("exported", "merged")

    merged_model = transformers.AutoModelForCausalLM.from_pretrained("merged")
    torch.testing.assert_close(merged_model(TOKENS).logits, model(TOKENS).logits, rtol=0, atol=1e-4)
    assert merged_model.config.use_cache
    assert transformers.AutoTokenizer.from_pretrained("merged").chat_template
    assert "\nlibrary_name: transformers\n" in Path("merged/README.md").read_text()


@pytest.mark.skipif(not LLAMA_SERVER, reason="needs llama-server of llama.cpp")
@pytest.mark.parametrize("model_type", ARCHITECTURES)
def test_llama_cpp_gives_the_output_of_peft(convert_adapter, tmp_path, model_type):
    patterns = {"rank_pattern": {"v_proj": 4}, "alpha_pattern": {"o_proj": 3}}
    options = {"target_modules": "all-linear", "lora_alpha": 5, "use_rslora": True, **patterns}
    model = save_adapter(model_type, is_tied=model_type == "gemma2", **options)
    write_base_model(transformers.AutoModelForCausalLM.from_pretrained("base"), tmp_path / "base.gguf")
    tokens = list(range(260, 280))

    convert_adapter("exported", "adapter.gguf")

    paths = (tmp_path / "base.gguf", tmp_path / "adapter.gguf")
    actual = compute_log_probabilities(LLAMA_SERVER, *paths, tokens, VOCABULARY_SIZE)
    expected = model(torch.tensor([tokens])).logits[0, -1].log_softmax(0)
    with model.disable_adapter():
        assert (model(torch.tensor([tokens])).logits[0, -1].log_softmax(0) - expected).abs().max() > 0.5
    torch.testing.assert_close(actual, expected, rtol=0, atol=0.01)


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ({"use_dora": True}, "not .*lora_magnitude_vector"),
        ({"target_modules": ["lm_head"]}, "not .*lm_head"),
        ({"modules_to_save": ["norm"]}, "not .*norm"),
        ({"layer_replication": [(0, 2), (1, 2)]}, "layer_replication"),
        ({"model_type": "olmo", "target_modules": "all-linear"}, "model_type is olmo"),
    ],
)
def test_adapter_that_gguf_cannot_hold_is_refused_without_output(convert_adapter, tmp_path, options, expected_message):
    save_adapter(**options)
    with pytest.raises(SparsemergeError, match=expected_message):
        convert_adapter("exported", "adapter.gguf")
    assert sorted(path.name for path in tmp_path.iterdir()) == ["base", "exported"]


def test_existing_output_and_missing_adapter_are_refused(convert_adapter):
    with pytest.raises(SparsemergeError, match="base exists"):
        convert_adapter("exported", "base")
    with pytest.raises(SparsemergeError, match="sparsemerge export"):
        convert_adapter("exported", "merged")
