"""`sparsemerge-convert`."""

import contextlib
import json
import shutil
import subprocess
import sys
from pathlib import Path
from unittest import mock

import peft
import pytest
import safetensors.torch
import torch
import transformers
from consortium import REPOSITORY
from llama_server import compute_log_probabilities, write_base_model
from member_runs import TOKENS
from tiny_models import SIZES, VOCABULARY_SIZE

import sparsemerge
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
    options = {"task_type": "CAUSAL_LM", "init_lora_weights": False} | options
    model = peft.get_peft_model(base_model, peft.LoraConfig(**options))
    model.save_pretrained("exported", save_embedding_layers=False)
    return model.eval()


@pytest.mark.parametrize(
    "options",
    [
        {"target_modules": ["lm_head"]},
        {"target_modules": ["embed_tokens"]},
        {"layer_replication": [(0, 2), (1, 2)]},
        {"target_modules": "all-linear", "use_dora": True},
        {"task_type": None},
    ],
    ids=["tied head", "tied embedding", "replicated layer", "DoRA", "no task_type"],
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
        ({"init_lora_weights": "pissa"}, "changes the base weights"),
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


@pytest.mark.parametrize("output", ["adapter.gguf", "merged"])
def test_only_the_owner_can_read_the_output(output):
    save_adapter()
    script = "from sparsemerge.commands.convert import main; main()"
    subprocess.run([sys.executable, "-c", script, "exported", output], umask=0o022, check=True)
    assert not [path for path in (Path(output), *Path(output).rglob("*")) if path.stat().st_mode & 0o077]


@pytest.mark.parametrize("dtype", ["float32", "bfloat16"])
@pytest.mark.parametrize("cache", ["", "complete", "incomplete"])
def test_merged_model_has_the_other_files_of_its_base_model(convert_adapter, monkeypatch, tmp_path, dtype, cache):
    is_cached = bool(cache)
    save_adapter()
    names = ["tokenizer.model", "preprocessor_config.json", "LICENSE", "additional_chat_templates/tools.jinja"]
    stale_names = ["pytorch_model.bin", "pytorch_model.bin.index.json", "original/params.json", ".gitattributes"]
    for name in names + stale_names:
        Path("base", name).parent.mkdir(exist_ok=True)
        Path("base", name).write_text(json.dumps({"name": name}))
    Path("base/generation_config.json").write_text('{"temperature": 0.5, "eos_token_id": [0, 7]}')
    Path("exported/README.md").write_text("Load it with `peft.PeftModel.from_pretrained` onto the base model.")
    if is_cached:
        repository = tmp_path / "hub" / "models--firm--base"
        shutil.copytree("base", repository / "snapshots" / ("a" * 40))
        (repository / "refs").mkdir()
        (repository / "refs" / "main").write_text("a" * 40)
        monkeypatch.setattr("huggingface_hub.constants.HF_HUB_CACHE", str(tmp_path / "hub"))
        monkeypatch.setattr("huggingface_hub.constants.HF_HUB_OFFLINE", True)
        if cache == "incomplete":  # Its listing has a file that was never downloaded.
            monkeypatch.setattr("huggingface_hub.snapshot_download", mock.Mock(side_effect=FileNotFoundError))
        monkeypatch.setattr("transformers.utils.hub.TRANSFORMERS_CACHE", str(tmp_path / "hub"), raising=False)

    convert_adapter("exported", "merged", f"--dtype={dtype}", *["--base-model=firm/base"] * is_cached)

    for name in [*names, "tokenizer.json", "generation_config.json"]:
        assert Path("merged", name).read_bytes() == Path("base", name).read_bytes()
    assert not [name for name in stale_names if Path("merged", name).exists()]
    assert "peft" not in Path("merged/README.md").read_text()
    merged_model = transformers.AutoModelForCausalLM.from_pretrained("merged", dtype="auto")
    assert merged_model.dtype == getattr(torch, dtype)
    assert merged_model.lm_head.weight is merged_model.get_input_embeddings().weight


@pytest.mark.parametrize("has_settings", [False, True])
@pytest.mark.parametrize("label_count", [1, 2, 5])
@pytest.mark.parametrize(
    ("model_type", "task_type", "class_name"),
    [("llama", "SEQ_CLS", "Sequence"), ("bert", "SEQ_CLS", "Sequence"), ("bert", "TOKEN_CLS", "Token")],
)
def test_merged_classifier_has_its_labels(
    convert_adapter, model_type, task_type, class_name, label_count, has_settings
):
    transformers.AutoModel.from_config(transformers.AutoConfig.for_model(model_type, **SIZES)).save_pretrained("base")
    model_class = getattr(transformers, f"AutoModelFor{class_name}Classification")
    labels = {index: f"class {index}" for index in range(label_count)}
    base_model = model_class.from_pretrained("base", id2label=labels, pad_token_id=0)
    model = peft.get_peft_model(base_model, peft.LoraConfig(task_type=task_type, init_lora_weights=False)).eval()
    if has_settings:
        tokenizer = transformers.AutoTokenizer.from_pretrained("base")
        sparsemerge.save_initial_adapter(model, tokenizer, "exported", objective="labels", calibrate=False)
    else:
        model.save_pretrained("exported")

    convert_adapter("exported", "merged")

    merged_model, tokens = model_class.from_pretrained("merged"), TOKENS if has_settings else TOKENS[:1]
    torch.testing.assert_close(merged_model(tokens).logits, model(tokens).logits, rtol=0, atol=1e-4)
    assert merged_model.config.id2label == labels or not has_settings


@pytest.mark.parametrize("task_type", ["SEQ_CLS", "FEATURE_EXTRACTION"])
def test_adapter_is_refused_only_if_its_output_depends_on_a_tensor_that_the_checkpoint_lacks(
    convert_adapter, task_type
):
    transformers.BertForMaskedLM(transformers.AutoConfig.for_model("bert", **SIZES)).save_pretrained("base")
    model_class = transformers.BertForSequenceClassification if task_type == "SEQ_CLS" else transformers.BertModel
    config = peft.LoraConfig(task_type=task_type, target_modules=["query"], init_lora_weights=False)
    peft.get_peft_model(model_class.from_pretrained("base"), config).save_pretrained("exported")
    refusal = pytest.raises(SparsemergeError, match=r"lacks bert\.pooler")
    with refusal if task_type == "SEQ_CLS" else contextlib.nullcontext():
        convert_adapter("exported", "merged")
    assert Path("merged").exists() == (task_type != "SEQ_CLS")


@pytest.mark.parametrize("output", ["adapter.gguf", "merged"])
@pytest.mark.parametrize("name", ["alora_invocation_tokens", "lora_bias"])
def test_adapter_without_an_equivalent_is_refused(convert_adapter, output, name):
    if not hasattr(peft.LoraConfig, name):
        pytest.skip(f"this release of PEFT has no {name}")
    save_adapter(**{"lora_bias": True, "init_lora_weights": True} if name == "lora_bias" else {name: [5]})
    with pytest.raises(SparsemergeError, match="cannot merge|lora_B.bias" if name == "lora_bias" else name):
        convert_adapter("exported", output)
    assert not Path(output).exists()


def test_incomplete_adapter_is_refused(convert_adapter):
    save_adapter()
    path = Path("exported/adapter_model.safetensors")
    safetensors.torch.save_file(dict(sorted(safetensors.torch.load(path.read_bytes()).items())[1:]), path)
    with pytest.raises(SparsemergeError, match="lacks the adapter's tensor"):
        convert_adapter("exported", "merged")
    path.write_bytes(path.read_bytes()[:-8])
    with pytest.raises(SparsemergeError, match="cannot read the adapter"):
        convert_adapter("exported", "merged")


def test_saved_embeddings_are_not_dropped_from_gguf(convert_adapter):
    model = save_adapter()
    model.get_input_embeddings().weight.data.add_(1)
    model.save_pretrained("exported", save_embedding_layers=True)
    with pytest.raises(SparsemergeError, match=r"not .*(embed_tokens|lm_head)"):
        convert_adapter("exported", "adapter.gguf")


def test_merge_that_changes_the_output_is_refused(convert_adapter, monkeypatch):
    save_adapter()
    monkeypatch.setattr(peft.tuners.lora.Linear, "merge", lambda *_, **__: None)
    with pytest.raises(SparsemergeError, match="output differs from PEFT's"):
        convert_adapter("exported", "merged")


def test_base_model_with_another_tokenizer_is_refused(convert_adapter):
    model, tokenizer = save_adapter(), transformers.AutoTokenizer.from_pretrained("base")
    sparsemerge.save_initial_adapter(model, tokenizer, "initial", objective="chat", calibrate=False)
    Path("base/chat_template.jinja").write_text("{{ messages }}")
    with pytest.raises(SparsemergeError, match=r"the tokenizer .* differs"):
        convert_adapter("initial", "merged")
