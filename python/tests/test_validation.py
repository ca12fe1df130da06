"""Which models can start or join a run."""

import json

import huggingface_hub.constants
import pytest
import safetensors.torch
import torch
import transformers
from member_runs import TOKENS
from peft import LoraConfig, PeftModel, get_peft_model
from tiny_models import SIZES, create_model, save_base_model
from transformers import AutoModelForCausalLM, AutoTokenizer

from sparsemerge import SparsemergeError, save_initial_adapter
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.models import create_lora_config, load_model
from sparsemerge.training.validation import ModelMonitor, check_model, check_running_statistics, watch_labels


def create_specification(model, base_directory, directory):
    save_initial_adapter(model, AutoTokenizer.from_pretrained(base_directory), directory, sequence_length=32)
    tensors = safetensors.torch.load_file(directory / "adapter_model.safetensors")
    return {
        "tensors": [{"name": name, "shape": list(tensor.shape)} for name, tensor in tensors.items()],
        "adapter_config": json.loads((directory / "adapter_config.json").read_text()),
        "trainer": json.loads((directory / "sparsemerge.json").read_text()),
    }


def test_model_that_would_not_equal_the_export_is_refused(base_directory, tmp_path):
    specification = create_specification(create_model(base_directory), base_directory, tmp_path)
    merged, unfrozen = create_model(base_directory), create_model(base_directory)
    merged.merge_adapter()
    reconfigured = AutoModelForCausalLM.from_pretrained(base_directory, activation_function="relu", resid_pdrop=0.5)
    unfrozen.transformer.ln_f.requires_grad_()
    for model, expected in [
        (PeftModel.from_pretrained(AutoModelForCausalLM.from_pretrained(base_directory), tmp_path), "is frozen"),
        (merged, "is merged"),
        (PeftModel.from_pretrained(reconfigured, tmp_path, is_trainable=True), "activation_function='relu'"),
        (unfrozen, r"2 trainable tensors are not part.*ln_f\.weight"),
        (create_model(base_directory, init_lora_weights="pissa"), "init_lora_weights='pissa'"),
        (create_model(base_directory, use_rslora=True), "use_rslora is True"),
    ]:
        with pytest.raises(SparsemergeError, match=expected):
            check_model(model, None, "text", specification)
    with pytest.raises(SparsemergeError, match="init_lora_weights='pissa_niter_2'"):
        create_specification(
            create_model(base_directory, init_lora_weights="pissa_niter_2"), base_directory, tmp_path / "pissa"
        )
    assert not (tmp_path / "pissa").exists()


def test_settings_of_format_version_1_admit_any_objective(base_directory, tmp_path):
    specification = create_specification(create_model(base_directory), base_directory, tmp_path)
    specification["trainer"].pop("objective", None)
    specification["trainer"]["format_version"] = 1
    layout = check_model(
        create_model(base_directory), AutoTokenizer.from_pretrained(base_directory), "chat", specification
    )
    assert layout.names == sorted(tensor["name"] for tensor in specification["tensors"])


def test_16_bit_and_quantized_copies_of_a_base_model_match_each_other_and_no_other(base_directory, tmp_path):
    def load_variants(directory):
        for dtype in (torch.float16, torch.bfloat16):
            yield load_model(directory, create_lora_config(4, "CAUSAL_LM"), dtype=dtype)
        for storage in (torch.uint8, torch.bfloat16):
            config = transformers.BitsAndBytesConfig(
                load_in_4bit=True, bnb_4bit_quant_type="nf4", bnb_4bit_quant_storage=storage
            )
            yield load_model(directory, create_lora_config(4, "CAUSAL_LM"), quantization_config=config)

    models, other_models = (
        list(load_variants(base_directory)),
        load_variants(save_base_model(tmp_path / "other", seed=1)),
    )
    for index, other_model in enumerate(other_models):
        specification = create_specification(models[index], base_directory, tmp_path / str(index))
        for model in models:
            check_model(model, None, "text", specification)
        with pytest.raises(SparsemergeError, match="base model differs"):
            check_model(other_model, None, "text", specification)


def test_base_model_that_its_checkpoint_does_not_reproduce_is_refused_at_creation(base_directory, tmp_path):
    def create_classifier(**options):
        model = transformers.AutoModelForSequenceClassification.from_pretrained(tmp_path / "bert", num_labels=3)
        return get_peft_model(model, LoraConfig(task_type="SEQ_CLS", **options))

    transformers.BertForMaskedLM(transformers.BertConfig(**SIZES)).save_pretrained(tmp_path / "bert")
    changed = create_model(base_directory)
    changed.transformer.ln_f.weight.data += 1
    for model, expected in [(create_classifier(), r"lacks bert\.pooler"), (changed, r"ln_f\.weight differs")]:
        with pytest.raises(SparsemergeError, match=expected):
            create_specification(model, base_directory, tmp_path / "initial")
        assert not (tmp_path / "initial").exists()
    specification = create_specification(
        create_classifier(modules_to_save=["pooler"]), base_directory, tmp_path / "initial"
    )
    check_model(create_classifier(modules_to_save=["pooler"]), None, "text", specification)


def test_quantized_model_that_cannot_be_compared_does_not_train(base_directory, tmp_path):
    config, quantization = create_lora_config(4, "CAUSAL_LM"), transformers.BitsAndBytesConfig(load_in_4bit=True)
    specification = create_specification(load_model(base_directory, config), base_directory, tmp_path)
    model = load_model(base_directory, config, quantization_config=quantization, dtype=torch.float32)
    head = model.get_output_embeddings()
    head.weight = torch.nn.Parameter(head.weight.bfloat16(), requires_grad=False)  # It now runs only with autocast.
    check_model(model, None, "text", specification)
    with pytest.raises(SparsemergeError, match=r"cannot be compared.*dtype"), torch.autocast("cpu"):
        model(TOKENS)


def test_quantized_model_with_other_predictions_is_refused(base_directory, tmp_path):
    base_model = AutoModelForCausalLM.from_pretrained(base_directory)
    for (
        block
    ) in base_model.transformer.h:  # Layer normalization removes this offset, after the quantization has rounded.
        block.mlp.c_proj.weight.data.normal_(mean=100)
    base_model.transformer.ln_f.weight.data *= 20
    base_model.save_pretrained(tmp_path / "base")
    config, quantization = (
        create_lora_config(4, "CAUSAL_LM"),
        transformers.BitsAndBytesConfig(load_in_4bit=True, bnb_4bit_quant_type="nf4"),
    )
    specification = create_specification(load_model(tmp_path / "base", config), base_directory, tmp_path / "initial")
    AutoModelForCausalLM.from_pretrained(tmp_path / "base", quantization_config=quantization).save_pretrained(
        tmp_path / "copy"
    )
    for model in (
        load_model(tmp_path / "base", config, quantization_config=quantization),
        load_model(tmp_path / "copy", config),
    ):
        with pytest.raises(SparsemergeError, match=r"quantization changes.*more than 0\.2"):
            check_model(model, None, "text", specification)


def test_running_statistics_must_be_frozen():
    def create_normalized_model(**options):
        layers = torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.BatchNorm1d(4))
        return get_peft_model(layers, LoraConfig(target_modules=["0"], **options))

    shared, unshared = create_normalized_model(modules_to_save=["1"]), create_normalized_model()
    for model in (shared, unshared):
        check_running_statistics(model.eval())
        with pytest.raises(SparsemergeError, match=r"1\..*running_mean"):
            check_running_statistics(model.train())


def test_text_objective_admits_left_padding_but_no_masked_prompt(base_directory):
    model, is_prompt = create_model(base_directory), torch.arange(24) < 8
    labels = TOKENS.masked_fill(is_prompt, -100)
    with watch_labels(model, "text"):
        model(TOKENS.masked_fill(is_prompt, 0), labels=labels)
    with watch_labels(model, "text"), pytest.raises(SparsemergeError, match="labels leave out a prompt"):
        model(input_ids=TOKENS, labels=labels)


@pytest.mark.parametrize("padding_count", [0, 3])
def test_completion_objective_does_not_take_padding_or_the_first_token_for_a_prompt(base_directory, padding_count):
    model, positions = create_model(base_directory), torch.arange(24).expand_as(TOKENS)
    inputs = {"input_ids": TOKENS.masked_fill(positions < padding_count, 0)}
    if padding_count:
        inputs["attention_mask"] = (positions >= padding_count).long()
    with watch_labels(model, "completion"), pytest.raises(SparsemergeError, match="labels include the prompts"):
        model(**inputs, labels=TOKENS.masked_fill(positions < padding_count + 1, -100))
    with watch_labels(model, "completion"):
        model(**inputs, labels=TOKENS.masked_fill(positions < padding_count + 2, -100))


@pytest.mark.parametrize(
    "config",
    [
        transformers.MambaConfig(vocab_size=512, hidden_size=32, num_hidden_layers=2),
        transformers.Mamba2Config(
            vocab_size=512,
            hidden_size=32,
            num_hidden_layers=2,
            num_heads=4,
            head_dim=16,
            n_groups=1,
            state_size=8,
            chunk_size=8,
        ),
        transformers.Gemma3Config(
            text_config={**SIZES, "head_dim": 16},
            vision_config={**SIZES, "image_size": 28, "patch_size": 14},
            mm_tokens_per_image=4,
        ),
        transformers.LlavaConfig(text_config={**SIZES}, vision_config={**SIZES, "image_size": 28, "patch_size": 14}),
        transformers.Mistral3Config(text_config={**SIZES, "head_dim": 16}, vision_config={**SIZES, "head_dim": 16}),
    ],
    ids=lambda config: config.model_type,
)
def test_text_trains_every_tensor_of_the_default_adapter(config, base_directory, tmp_path):
    has_vision = hasattr(config, "vision_config")
    auto_class = transformers.AutoModelForImageTextToText if has_vision else AutoModelForCausalLM
    auto_class.from_config(config).save_pretrained(tmp_path)
    initial_model = load_model(str(tmp_path), create_lora_config(4, "CAUSAL_LM"))
    specification = create_specification(initial_model, base_directory, tmp_path / "initial")
    model = load_model(
        str(tmp_path), LoraConfig.from_peft_type(**{**specification["adapter_config"], "inference_mode": False})
    )
    layout = check_model(model, None, "text", specification)
    model(input_ids=TOKENS, labels=TOKENS).loss.backward()
    assert [name for name, tensor in zip(layout.names, layout.tensors, strict=True) if tensor.grad is None] == []


@pytest.mark.parametrize("commit", ["1" * 40, "2" * 40])
def test_initial_adapter_pins_the_commit_that_was_loaded(commit, base_directory, tmp_path, monkeypatch):
    repository = tmp_path / "models--example--base"
    for seed in (1, 2):
        save_base_model(repository / "snapshots" / (str(seed) * 40), seed)
    (repository / "refs").mkdir()
    (repository / "refs" / "main").write_text("2" * 40)
    monkeypatch.setattr(huggingface_hub.constants, "HF_HUB_CACHE", str(tmp_path))
    monkeypatch.setattr(huggingface_hub.constants, "HF_HUB_OFFLINE", True)
    monkeypatch.setattr(transformers.utils.hub, "TRANSFORMERS_CACHE", str(tmp_path), raising=False)
    model = load_model(
        "example/base", create_lora_config(4, "CAUSAL_LM"), revision=commit, cache_dir=tmp_path, local_files_only=True
    )
    assert create_specification(model, base_directory, tmp_path / "initial")["adapter_config"]["revision"] == commit


@pytest.mark.parametrize(
    ("change_model", "message"),
    [
        (lambda model: model.get_input_embeddings().requires_grad_(), "not part of the run's adapter"),
        (lambda model: model.requires_grad_(False), "frozen"),
        (lambda model: model.merge_adapter(), "merged"),
        (lambda model: model.add_module("head", torch.nn.Linear(4, 4)), "the first is head.weight"),
        (lambda model: model.add_module("norm", torch.nn.BatchNorm1d(4, affine=False)), "norm.running_mean"),
        (lambda model: model.set_input_embeddings(torch.nn.Embedding(4, 4)), "the first is .*wte.weight"),
        (lambda model: setattr(model.transformer.ln_f, "bias", torch.nn.Parameter(torch.zeros(4))), "ln_f.bias"),
    ],
)
def test_change_of_the_model_between_rounds_is_refused(base_directory, change_model, message):
    model = create_model(base_directory)
    monitor = ModelMonitor(model, AdapterLayout(model))
    monitor.check_model()
    change_model(model)
    with pytest.raises(SparsemergeError, match=message):
        monitor.check_model()
