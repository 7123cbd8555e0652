package gateway

var EncodeReadToken = encodeReadToken
